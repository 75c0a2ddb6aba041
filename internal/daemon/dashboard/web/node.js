// One node's page.

import { call, Failure, Feed } from "./api.js";
import { html, show } from "./dom.js";
import { showEvents } from "./events.js";
import { count, moment, several, span, watts } from "./format.js";
import { nodeState, nodesLink, nodeTag, recentGrant, whyOf } from "./nodes.js";
import { empty, jobLink, markStale, meter, table, tag, tile, usersText } from "./parts.js";
import { limitsTable } from "./wiring.js";

/** @import { Child } from "./dom.js" */

const mostEvents = 30;

/** @type {Record<string, string>} */
const modes = {
  NODE_MODE_UNSPECIFIED: "It runs jobs from splay's queue.",
  NODE_MODE_ADOPT: "It governs work that another scheduler starts.",
  NODE_MODE_SHADOW: "It only watches, and sets no limit.",
};

/** @type {(node: pb.Node, stale: number) => Element[]} */
function powerTiles(node, stale) {
  const { hardware: h, grant: last } = node;
  const peak = h ? h.base_w + h.gpus * h.peak_w : node.floor_w;
  const grant = recentGrant(node);
  /** A silent node's last word goes in the note, so that it cannot be taken for the present. */
  const figure = (/** @type {string} */ title, /** @type {"draw_w" | "watts" | "allocation_w"} */ field, /** @type {string} */ note) => {
    if (grant)
      return tile({
        title,
        value: watts(grant[field]),
        bar: meter([field === "draw_w" ? "draw" : "granted", grant[field] / peak]),
        note,
        stale,
      });
    const word = last?.age_s === undefined ? "no controller has its word" : `it was ${watts(last[field])}, ${span(last.age_s)} ago`;
    return tile({ title, value: "–", note: word, stale });
  };
  return [
    figure("Draw", "draw_w", `of a peak of ${watts(peak)}`),
    figure("Lease", "watts", `floor included, from c${grant?.controller}`),
    figure("Allocation", "allocation_w", "the most that it may draw with no lease"),
    tile({
      title: "Floor",
      value: watts(node.floor_w),
      bar: meter(["granted", node.floor_w / peak]),
      note: "with every GPU at its lowest limit",
      stale,
    }),
  ];
}

/** @type {(card: pb.Card, heard: boolean) => Element} */
function health(card, heard) {
  const faults = [
    card.out_of_service && tag("out of service", "bad"),
    card.doubtful && tag("has just shown a fault", "warn"),
    card.bad_sensor && tag("bad readings", "warn"),
    card.bad_limit && tag("limit is not what was set", "bad"),
    card.imposed_limit_w > 0 && tag(`held to ${watts(card.imposed_limit_w)} out of band`, "warn"),
  ].filter(Boolean);
  const faultless = heard ? tag("sound", "good") : tag("no word");
  return html("span", { class: "tags" }, faults.length > 0 ? faults : faultless);
}

/** @type {(cards: pb.Card[], heard: boolean) => Element} */
const cardsTable = (cards, heard) =>
  table(
    [...cards.entries()],
    [
      ["GPU", ([index]) => index],
      ["Health", ([, card]) => health(card, heard), "wide"],
      ["Job", ([, card]) => (card.job === "0" ? "–" : jobLink({ id: card.job })), "number"],
    ],
  );

/** @type {(jobs: pb.NodeJob[]) => Element} */
const jobsTable = (jobs) =>
  table(
    jobs,
    [
      ["Job", jobLink],
      ["Name", (job) => usersText(job.name)],
      ["User", (job) => usersText(job.user)],
      ["Rank", (job) => `${job.rank} of ${count(job.nodes)}`, "labelled"],
      ["GPUs", (job) => `${job.gpus.join(" ")}${job.stopping ? " (stopping)" : ""}`, "wide labelled"],
    ],
    (job) => job.id,
  );

/** @type {(answer: pb.GetNodeResponse, node: pb.Node) => Element} */
function capsAbove({ site_cap_w: site, feeder_cap_w: feeder, ceiling_w: ceiling }, node) {
  const capped = (/** @type {number} */ cap) => (cap > 0 ? `a cap of ${watts(cap)}` : "no cap");
  return html(
    "p",
    { class: "remark" },
    html("a", { href: nodesLink({ feeder: String(node.feeder) }) }, `Feeder ${node.feeder}`),
    ` has ${capped(feeder)}, and the site has ${capped(site)}.`,
    ceiling > 0 && ` This node's own part of the tightest limit is ${watts(ceiling)}, and others may lend it more.`,
  );
}

/** @type {(node: pb.Node) => Element} */
function facts(node) {
  const { hardware: h, resources: has, free_resources: free } = node;
  const gibibytes = (/** @type {string | undefined} */ bytes) => count(Math.floor(Number(bytes ?? 0) / 2 ** 30));
  /** @type {[string, Child][]} */
  const rows = [
    ["Mode", modes[node.mode]],
    ["Each GPU", h && `${watts(h.floor_w)} to ${watts(h.peak_w)}, and ${watts(h.idle_w)} when idle`],
    ["Besides GPUs", h && `at most ${watts(h.base_w)}`],
    ["Meter", node.meter !== "METER_STATE_UNSPECIFIED" && node.meter.replace("METER_STATE_", "").toLowerCase()],
    ["Free", has && `${free?.cpus ?? 0} of ${has.cpus} CPUs, ${gibibytes(free?.memory_bytes)} of ${gibibytes(has.memory_bytes)} GiB`],
    ["Set aside until", node.aside_until && moment(Date.parse(node.aside_until))],
    ["Address", node.address],
    ["Agent", node.version],
    ["Number", node.id],
  ];
  return html(
    "dl",
    {},
    rows.filter(([, value]) => value).flatMap(([name, value]) => [html("dt", {}, name), html("dd", {}, value)]),
  );
}

/** @type {(encoded: string) => import("./main.js").Page} */
export function nodePage(encoded) {
  const name = new URLSearchParams(`name=${encoded}`).get("name") ?? ""; // unlike decodeURIComponent, this never throws
  const feed = new Feed(1, async () => {
    if (name === "") throw new Failure("invalid_argument", "no node is named");
    const answer = await call("GetNode", { node: name });
    // Events know a node only by its name.
    if (answer.node && answer.node.name !== name) location.replace(`#/node/${encodeURIComponent(answer.node.name)}`);
    return answer;
  });
  const events = new Feed(2, () => call("ListEvents", { node: name, page_size: mostEvents }));

  function draw() {
    const answer = feed.value;
    if (!answer?.node) return;
    const { node, cards, jobs, limits } = answer;
    const stale = feed.staleness(answer);
    const heard = recentGrant(node) !== undefined;
    show(
      "node-head",
      html("h2", {}, "Node", usersText(node.name), nodeTag(node)),
      html("p", { class: "why" }, whyOf(node) || (nodeState(node) === "ready" && "it is heard, and nobody has drained it")),
    );
    show(
      "node-tiles",
      powerTiles(node, stale),
      tile({
        title: "GPUs free",
        value: `${node.free_gpus} of ${cards.length}`,
        bar: meter(["draw", 1 - node.free_gpus / cards.length]),
        note: node.model && html("span", {}, "of the model ", usersText(node.model)),
        stale,
      }),
      tile({ title: "Jobs", value: count(jobs.length), note: `on ${several(jobs.flatMap((job) => job.gpus).length, "GPU")}`, stale }),
    );
    show("cards", cards.length > 0 ? cardsTable(cards, heard) : empty("It has not said what it has"));
    show("node-jobs", jobs.length > 0 ? jobsTable(jobs) : empty("It has no job"));
    show("node-limits", limits.length > 0 && limitsTable(limits), capsAbove(answer, node));
    show("node-facts", facts(node));
    showEvents("node-events", events, "“splay events --node” lists the earlier ones.", new URLSearchParams({ events: "all" }));
    for (const part of ["node-head", "cards-panel", "node-jobs-panel", "node-limits-panel", "node-facts-panel"]) markStale(part, stale);
  }
  return { id: "node", section: "#/nodes", title: `Node ${name}`, main: feed, others: [events], draw };
}
