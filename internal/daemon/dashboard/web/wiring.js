// The tree of limits. A site may have 100,000, so only those beneath an opened one are asked for.

import { call, Feed, staleAfter } from "./api.js";
import { byId, html, show } from "./dom.js";
import { count, several, watts } from "./format.js";
import { empty, markStale, meter, table, tag, usersText } from "./parts.js";

const rowsBeneath = 100;

/** A tree of up to this many limits starts open. */
const smallTree = 12;

/** What the reader has opened or closed. @type {Map<string, boolean>} */
const chosen = new Map();
let small = false;

/** @type {(limit: string) => boolean} */
const isOpen = (limit) => chosen.get(limit) ?? small;

/** @typedef {{limit: pb.Limit, hidden?: number}} Row a limit, or how many beneath it are left out */

/** The rows beneath a limit, or beneath the site. @type {(above?: pb.Limit) => Promise<{rows: Row[], freshness?: pb.Freshness}>} */
async function beneath(above) {
  const request = above ? { under: above.name, levels: 2, page_size: rowsBeneath + 1 } : { levels: 1, page_size: rowsBeneath };
  const { limits, freshness } = await call("GetWiring", request);
  const children = limits.filter(({ name }) => name !== above?.name);
  const branches = await Promise.all(
    children.map(async (limit) => [{ limit }, ...(limit.children > 0 && isOpen(limit.name) ? (await beneath(limit)).rows : [])]),
  );
  /** @type {Row[]} */
  const rows = branches.flat();
  if (above && above.children > children.length) rows.push({ limit: above, hidden: above.children - children.length });
  return { rows, freshness };
}

/** @type {(row: Row) => Element} */
function name({ limit, hidden }) {
  const label = hidden ? `and ${count(hidden)} more; see splay wiring` : usersText(limit.name);
  const indent = Array.from({ length: hidden ? limit.depth : limit.depth - 1 }, () => html("i", {}));
  const opens = !hidden && limit.children > 0;
  const attributes = { type: "button", "data-limit": limit.name, "aria-expanded": String(isOpen(limit.name)) };
  return html("span", { class: "branch" }, indent, opens ? html("button", attributes, label) : html("span", {}, label));
}

/** @type {(limit: pb.Limit) => import("./dom.js").Child} */
function state({ binding, settling, stray_nodes, age_s }) {
  if (binding) return tag("holds jobs back", "warn");
  if (settling) return tag("changing", "warn");
  if (stray_nodes > 0) return tag(several(stray_nodes, "stray node"), "warn");
  return (age_s === undefined || age_s > staleAfter) && tag("not heard");
}

/** @type {(cell: (limit: pb.Limit) => import("./dom.js").Child) => (row: Row) => import("./dom.js").Child} */
const ofLimit = (cell) => (row) => !row.hidden && cell(row.limit);

/** @type {(rows: Row[]) => Element} */
const tree = (rows) =>
  table(
    rows,
    [
      ["Limit", name],
      ["Load", ofLimit((l) => l.age_s !== undefined && meter(["granted", l.granted_w / l.cap_w], ["draw", l.draw_w / l.cap_w])), "wide"],
      ["Draw", ofLimit((l) => (l.age_s === undefined ? "–" : watts(l.draw_w))), "number"],
      ["Cap", ofLimit((l) => watts(l.cap_w)), "number"],
      ["Hard limit", ofLimit((l) => watts(l.hard_w)), "number"],
      ["State", ofLimit(state)],
    ],
    ({ limit, hidden }) => `${hidden ? "more" : "limit"} ${limit.name}`,
  );

/** @type {(site: Feed<pb.GetSiteResponse>) => {feed: Feed<unknown>, draw: () => void}} */
export function wiringPanel(site) {
  const feed = new Feed(1, async () => {
    const limits = site.value?.limits ?? 0;
    small = limits <= smallTree;
    return limits > 0 ? beneath() : undefined;
  });
  byId("wiring").onclick = ({ target }) => {
    const limit = target instanceof Element ? target.closest("button")?.dataset.limit : undefined;
    if (limit === undefined) return;
    chosen.set(limit, !isOpen(limit));
    feed.hurry();
  };
  function draw() {
    const { limits = 0, binding_limits: bound = 0, binding = [], telemetry } = site.value ?? {};
    byId("wiring-panel").hidden = limits === 0;
    const more = bound > binding.length ? ` and ${count(bound - binding.length)} more` : "";
    show(
      "wiring-note",
      several(limits, "limit"),
      bound > 0 && ["; jobs are held back by ", usersText(binding.join(", ")), more],
      Boolean(telemetry?.silent_floors_w) && "; the draws leave out silent nodes",
    );
    show("wiring", feed.value ? tree(feed.value.rows) : empty(feed.failure?.message ?? ""));
    markStale("wiring-panel", feed.staleness(feed.value));
  }
  return { feed, draw };
}
