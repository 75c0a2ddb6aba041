// The list of nodes. The controller filters, counts and pages it, so its cost here does not grow with the site.

import { call, Failure, Feed, staleAfter } from "./api.js";
import { html, input, show } from "./dom.js";
import { count, several, span, watts } from "./format.js";
import { empty, markStale, nodeLink, pager, pending, table, tag, usersText, viewLink } from "./parts.js";

const rows = 50;
const states = ["all", "ready", "draining", "down", "revoked"];

/** The address's parameters that are typed, and their inputs' ids. */
const fields = { search: "node-search", feeder: "node-feeder", limit: "node-limit" };

/** @type {Record<string, import("./parts.js").Tone>} */
const tones = { ready: "good", draining: "warn", down: "bad", revoked: "bad" };

/** @type {(node: pb.Node) => string} */
export const nodeState = (node) => node.state.replace("NODE_STATE_", "").replace("UNSPECIFIED", "unknown").toLowerCase();

/** @type {(node: pb.Node) => Element} */
export const nodeTag = (node) => tag(nodeState(node), tones[nodeState(node)]);

/** A node's grant, unless its word is too old to pass for the present. @type {(node: pb.Node) => pb.Grant | undefined} */
export const recentGrant = (node) => (nodeState(node) !== "down" && (node.grant?.age_s ?? Infinity) <= staleAfter ? node.grant : undefined);

/** Why a node is in its state, and anything else that is wrong with it. @type {(node: pb.Node) => string} */
export function whyOf(node) {
  const silence = node.grant?.called_s ?? node.grant?.age_s;
  const cause = {
    down: silence === undefined ? "no controller hears it" : `not heard for ${span(silence)}`,
    revoked: "its credential no longer works",
    unknown: "only the leader knows whether it is heard",
  }[nodeState(node)];
  return [cause, node.reason].filter(Boolean).join("; ");
}

/** The first page of the nodes that pass some filters. @type {(filters: Record<string, string>) => string} */
export const nodesLink = (filters) => `#/nodes?${new URLSearchParams(Object.entries(filters).filter(([, value]) => value !== ""))}`;

/** The same, for what is now typed. @param {string} state */
export function typedNodesLink(state = new URLSearchParams(location.hash.split("?")[1]).get("state") ?? "") {
  const typed = Object.entries(fields).map(([name, id]) => [name, input(id).value.trim()]);
  return nodesLink({ state, ...Object.fromEntries(typed) });
}

/** @type {(counts: pb.NodeCounts, state: string) => number} */
const countOf = (counts, state) =>
  Object.entries(counts).reduce((sum, [name, n]) => (state === "all" || state === name ? sum + n : sum), 0);

/** @type {(pick: (grant: pb.Grant) => number) => (node: pb.Node) => string | undefined} */
const figure = (pick) => (node) => {
  const grant = recentGrant(node);
  return grant && watts(pick(grant));
};

/** @type {(nodes: pb.Node[]) => Element} */
const nodesTable = (nodes) =>
  table(
    nodes,
    [
      ["Node", (node) => nodeLink(node.name)],
      ["State", nodeTag],
      ["Feeder", (node) => node.feeder, "number labelled"],
      ["Rack", (node) => node.rack !== "" && usersText(node.rack), "labelled"],
      ["GPUs free", (node) => node.hardware && `${node.free_gpus} of ${node.hardware.gpus}`, "number labelled"],
      ["Jobs", (node) => node.jobs.length, "number labelled"],
      ["Draw", figure((grant) => grant.draw_w), "number labelled"],
      ["Lease", figure((grant) => grant.watts), "number labelled"],
      ["Why", (node) => whyOf(node) || undefined, "wide"],
    ],
    (node) => String(node.id),
  );

/** @type {(query: URLSearchParams) => import("./main.js").Page} */
export function nodesPage(query) {
  const view = states.find((name) => name === query.get("state")) ?? "all";
  const filters = { search: query.get("search") ?? "", feeder: query.get("feeder") ?? "", limit: query.get("limit") ?? "" };
  const after = query.get("after") ?? "";
  const list = new Feed(2, async () => {
    if (!/^\d{0,5}$/.test(filters.feeder))
      throw new Failure("invalid_argument", `“${filters.feeder.slice(0, 40)}” is not a feeder's number`);
    return call("ListNodes", {
      ...filters,
      feeder: filters.feeder === "" ? undefined : Number(filters.feeder),
      states: view === "all" ? [] : [`NODE_STATE_${view.toUpperCase()}`],
      count: true,
      probe: true,
      page_size: rows,
      page_token: after,
    });
  });
  for (const [name, id] of Object.entries(fields)) input(id).value = query.get(name) ?? "";

  function draw() {
    const counts = list.value?.counts;
    show(
      "node-states",
      states.map((state) =>
        viewLink(typedNodesLink(state), state === view, state, counts && html("small", {}, ` ${count(countOf(counts, state))}`)),
      ),
      counts && counts.unknown > 0 && html("small", {}, `${count(counts.unknown)} unknown`),
    );
    markStale("node-list", list.staleness(list.value));
    if (!list.value || !counts) return show("node-list", pending(list));
    const { nodes, next_page_token: next } = list.value;
    const filtered = view !== "all" || after !== "" || Object.values(filters).some(Boolean);
    if (nodes.length === 0) return show("node-list", empty(filtered ? "No such nodes" : "No node is enrolled"));
    show(
      "node-list",
      nodesTable(nodes),
      pager(several(countOf(counts, view), "node"), after, next, (token) => nodesLink({ state: view, ...filters, after: token })),
    );
  }
  return { id: "nodes", section: "#/nodes", title: "Nodes", main: list, others: [], hasControls: true, draw };
}
