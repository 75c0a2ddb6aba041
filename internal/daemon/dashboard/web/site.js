// The site's page.

import { call, Failure, Feed } from "./api.js";
import { showCoherence, strongest } from "./coherence.js";
import { curtailmentsPanel } from "./curtailments.js";
import { html, show } from "./dom.js";
import { between, count, several, watts } from "./format.js";
import { limitTiles } from "./limits.js";
import { nodesLink } from "./nodes.js";
import { gridLimits, silentPeaks, slowRamp, warning, wrongClocks } from "./notices.js";
import { empty, jobLink, markStale, meter, nodeLink, table, tag, tile, usersText } from "./parts.js";
import { needed, showFeeders, showPower } from "./power.js";
import { storeTiles } from "./store.js";
import { wiringPanel } from "./wiring.js";

const queueRows = 20;
const badNodeRows = 20;
const namedNodes = 8;

/** Returns a function that reports whether its arguments differ from those of its last call. */
function changes() {
  /** @type {unknown[]} */
  let last = [];
  return (/** @type {unknown[]} */ ...next) => {
    const differ = next.some((value, i) => value !== last[i]);
    last = next;
    return differ;
  };
}

/** @type {(feed: Feed<pb.GetCoherenceResponse>, running: number) => {value: string, note: string, tone?: import("./parts.js").Tone}} */
function verdict({ value: c, failure }, running) {
  if (!c || failure) return { value: "Unclear", note: failure?.message ?? "coherence has not been measured" };
  if (2 * c.jobs < running) return { value: "Unclear", note: `${count(c.jobs)} of ${several(running, "running job")} have reported` };
  const locked = c.cohorts.find((cohort) => cohort.locked);
  if (locked) {
    const m = strongest(locked);
    const order = locked.order[m - 1];
    const note = `R${m} is ${order.toFixed(2)} in ${several(locked.jobs, "job")}${locked.scattering ? ", being scattered" : ""}`;
    return order < 0.5 ? { value: "Partly in step", tone: "warn", note } : { value: "In step", tone: "bad", note };
  }
  if (c.jobs === 0) return { value: "Quiet", note: "no job is running" };
  const note = `${count(c.rhythmic_jobs)} of ${several(c.jobs, "job")} have a rhythm`;
  if (2 * c.rhythmic_jobs <= c.jobs) return { value: "Unclear", note };
  if (c.cohorts.some((cohort) => cohort.scattering)) return { value: "Scattering", note };
  return { value: "Scattered", tone: "good", note };
}

/** @type {(site: pb.GetSiteResponse, stale: number, heardStale: number) => Element[]} */
function countTiles(site, stale, heardStale) {
  const leased = site.telemetry?.nodes;
  return [
    tile({
      title: "Jobs running",
      value: count(site.running_jobs),
      bar: meter(["draw", 1 - site.free_gpus / site.gpus]),
      note: `${count(site.free_gpus)} of ${count(site.gpus)} GPUs free`,
      stale,
    }),
    tile({
      title: "Nodes with a lease",
      value: leased === undefined ? "–" : count(leased),
      bar: meter(["draw", (leased ?? 0) / site.nodes]),
      note: `of ${count(site.nodes)} enrolled`,
      tone: (leased ?? 0) < site.nodes ? "warn" : "",
      stale: heardStale,
    }),
  ];
}

/** @type {(controllers: pb.Controller[], stale: number) => Element} */
function controllersTile(controllers, stale) {
  const unwell = controllers.filter((c) => !c.reachable || c.problem);
  const leader = controllers.find((c) => c.leader);
  const troubles = unwell.map((c) => `c${c.id} ${c.reachable ? `is not serving: ${c.problem}` : "does not answer"}`);
  const tags = controllers.map((c) => tag(`c${c.id}${c.leader ? " leads" : ""}`, unwell.includes(c) ? "bad" : "good"));
  return tile({
    title: "Controllers",
    value: controllers.length ? `${controllers.length - unwell.length} of ${controllers.length}` : "–",
    bar: troubles.length > 0 && html("div", { class: "tags" }, tags),
    note: troubles.join("; ") || html("span", { class: "tags" }, tags),
    tone: controllers.length > 0 && (unwell.length > 0 || !leader) ? "warn" : "",
    stale,
  });
}

/** @type {(jobs: pb.Job[]) => Element} */
const queueTable = (jobs) =>
  table(
    jobs,
    [
      ["Job", jobLink],
      ["User", (job) => usersText(job.user)],
      ["GPUs", (job) => count(job.spec?.gpus ?? 0), "number"],
      ["For", (job) => between(job.requeued ?? job.submitted), "number"],
      ["Why it waits", (job) => job.reason, "wide"],
    ],
    (job) => job.id,
  );

/** @type {(site: pb.GetSiteResponse, stale: number) => Element | false} */
function holds({ power_held, queue_held }, stale) {
  /** @type {(text: string, command: string) => Element} */
  const until = (text, command) => html("p", {}, text, " and runs ", html("code", {}, command), ".");
  return (
    (power_held || queue_held) &&
    warning(
      "This cluster was restored from a backup",
      stale,
      power_held && until("Each node that is heard stays at its floor until an operator checks the caps", "splay cap confirm"),
      queue_held && until("No job starts until an operator checks the queue", "splay release"),
    )
  );
}

/** @type {(site: pb.GetSiteResponse, stale: number) => Element | false} */
function unready({ telemetry: t, ready }, stale) {
  if (!t?.stall_swing_w) return false;
  const risk = `The draw could swing by about ${watts(t.stall_swing_w)}, where the budget is ${watts(t.swing_budget_w)}. `;
  const remedy = ready ? " is in force, and the ballast is not enough so far." : " burns ballast all the time to prevent that.";
  return warning(
    "The site is not ready for a stall of every job",
    stale,
    html("p", {}, risk, html("code", {}, "splay swing ready on"), remedy),
  );
}

/** @type {(site: pb.GetSiteResponse, stale: number) => Element | false} */
const foreignWork = ({ foreign_gpus: held }, stale) =>
  held > 0 &&
  warning(
    `${several(held, "GPU")} held at the floor`,
    stale,
    html("p", {}, "They run work that splay did not start. ", html("code", {}, "splay nodes"), " says where, and what to do."),
  );

/** @type {(site: pb.GetSiteResponse, list: pb.ListNodesResponse | undefined, stale: number) => Element | false} */
function badCards({ gpus_out_of_service: bad }, list, stale) {
  /** @type {(node: pb.Node) => Element} */
  const entry = ({ name, out_of_service: cards }) =>
    html("li", {}, nodeLink(name), `: GPU${cards.length > 1 ? "s" : ""} ${cards.join(", ")}`);
  return (
    bad > 0 &&
    warning(
      `${several(bad, "GPU")} out of service`,
      stale,
      html("ul", {}, (list?.nodes ?? []).map(entry), Boolean(list?.next_page_token) && html("li", {}, "and more")),
      html("p", {}, "A GPU that hangs, fails or ignores its limit gets no new job. See ", html("code", {}, "splay nodes"), "."),
    )
  );
}

/**
 * Names the first few nodes that are in one state.
 * @type {(state: "down" | "draining", site: Feed<pb.GetSiteResponse>) => {feed: Feed<unknown>, panel: () => Element | false}}
 */
function nodesThatAre(state, site) {
  const feed = new Feed(2, async () => {
    // With no leader the call would wait in vain, on one of the few connections that the page has.
    if (state === "down" && site.value?.freshness?.stale) throw new Failure("unavailable", "there is no leader");
    return call("ListNodes", { states: [`NODE_STATE_${state.toUpperCase()}`], page_size: namedNodes });
  });
  function panel() {
    const total = feed.value?.counts?.[state] ?? 0;
    const named = (feed.value?.nodes ?? []).map(({ id, name, reason }) =>
      html("li", { "data-key": id }, nodeLink(name), reason && `: ${reason}`),
    );
    const rest =
      total > named.length && html("li", {}, html("a", { href: nodesLink({ state }) }, `and ${count(total - named.length)} more`));
    const title = `${several(total, "node")} ${total === 1 ? "is" : "are"} ${state}`;
    return total > 0 && warning(title, feed.staleness(feed.value), html("ul", {}, named, rest));
  }
  return { feed, panel };
}

/** @type {() => import("./main.js").Page} */
export function sitePage() {
  const site = new Feed(0.5, () => call("GetSite", { history_s: needed }));
  const coherence = new Feed(1, () => call("GetCoherence", {}));
  const controllers = new Feed(2, () => call("ListControllers", { probe: true }));
  const queue = new Feed(2, () => call("ListJobs", { states: ["JOB_STATE_QUEUED"], page_size: queueRows }));
  const badNodes = new Feed(2, async () =>
    site.value?.gpus_out_of_service ? call("ListNodes", { out_of_service: true, page_size: badNodeRows }) : undefined,
  );

  const [down, draining] = [nodesThatAre("down", site), nodesThatAre("draining", site)];
  const wiring = wiringPanel(site);
  const [powerChanged, coherenceChanged] = [changes(), changes()];

  function draw() {
    const s = site.value;
    if (!s) return;
    const stateAge = site.staleness(s);
    const heardAge = site.staleness(s.telemetry ?? s);
    const coherenceAge = coherence.staleness(coherence.value);
    const troubled = [down.panel(), draining.panel()].filter(Boolean);
    show(
      "attention",
      holds(s, stateAge),
      curtailmentsPanel(s, stateAge),
      wrongClocks(s, stateAge),
      silentPeaks(s, heardAge),
      gridLimits(s, heardAge),
      slowRamp(s, heardAge),
      unready(s, heardAge),
      foreignWork(s, stateAge),
      badCards(s, badNodes.value, stateAge),
      troubled.length > 0 && html("div", { class: "abreast" }, troubled),
    );
    show(
      "tiles",
      limitTiles(s, heardAge, site.failure !== undefined || site.age > site.lasts),
      storeTiles(s, heardAge),
      tile({ title: "The fleet is", ...verdict(coherence, s.running_jobs), stale: coherenceAge }),
      countTiles(s, stateAge, heardAge),
      controllersTile(controllers.value?.controllers ?? [], controllers.staleness(controllers.value)),
    );
    wiring.draw();
    const late = Math.floor(site.age);
    if (powerChanged(s, late, innerWidth, innerHeight)) {
      showPower(s, late);
      showFeeders(s.feeders);
    }
    if (coherenceChanged(coherence.value, coherence.failure, innerWidth, innerHeight))
      showCoherence(coherence.value, coherence.failure?.message ?? "");
    const waiting = queue.value?.jobs;
    show("queue", waiting?.length ? queueTable(waiting) : empty(waiting ? "Nothing is waiting" : (queue.failure?.message ?? "")));
    show("queue-note", html("a", { href: "#/jobs?state=queued" }, `${several(s.queued_jobs, "job")} waiting on the whole site`));

    for (const name of ["power", "swing"]) markStale(`${name}-panel`, heardAge);
    for (const name of ["cohorts", "spectrum", "loops"]) markStale(`${name}-panel`, coherenceAge);
    markStale("feeders-panel", stateAge);
    markStale("queue-panel", queue.staleness(queue.value));
  }
  return {
    id: "site",
    section: "#/",
    title: "Site",
    main: site,
    others: [coherence, controllers, queue, badNodes, down.feed, draining.feed, wiring.feed],
    draw,
  };
}
