// The tree of named limits. A site may have thousands, so the controller picks those in trouble, those that bind, and the highest.

import { call, Feed } from "./api.js";
import { byId, html, show } from "./dom.js";
import { count, percent, several, watts } from "./format.js";
import { nodesLink } from "./nodes.js";
import { empty, markStale, meter, table, tag, usersText } from "./parts.js";

const rows = 200;

/** @type {(limit: pb.LimitStatus) => Element} */
const branch = ({ depth, name }) =>
  html(
    "span",
    { class: "branch" },
    Array.from({ length: depth }, () => html("i", {})),
    html("a", { href: nodesLink({ limit: name }) }, usersText(name)),
  );

/** @type {(limit: pb.LimitStatus) => import("./dom.js").Child} */
function condition({ down, binding, cap_w: cap, in_force_w: inForce, supply }) {
  if (down) return tag("down", "bad");
  if (inForce !== cap) return tag("not yet in force", "bad");
  if (binding > 0) return tag(`binds ${percent(binding)} of the time`, "warn");
  return cap < (supply?.hard_w ?? 0) && tag("lowered", "warn");
}

/** @type {(limit: pb.LimitStatus) => import("./dom.js").Child} */
const load = ({ cap_w: cap, granted_w: granted = 0, draw_w: draw = 0 }) =>
  cap > 0 && meter(["granted", granted / cap], ["draw", draw / cap]);

/** @type {(limits: pb.LimitStatus[]) => Element} */
export const limitsTable = (limits) =>
  table(
    limits,
    [
      ["Limit", branch],
      ["Load", load, "wide"],
      ["Draw", (limit) => (limit.draw_w === undefined ? "–" : watts(limit.draw_w)), "number labelled"],
      ["Cap", (limit) => (limit.cap_w > 0 ? watts(limit.cap_w) : "–"), "number labelled"],
      ["State", condition],
    ],
    (limit) => limit.name,
  );

/** @type {(wiring: pb.GetWiringResponse) => string} */
function note({ reserve_w: reserve, reserve_for_s: left, holdouts, omitted }) {
  const notes = [];
  if (reserve > 0) notes.push(`the reserve of ${watts(reserve)} ${left > 0 ? "may be used" : "is not used, for want of a fresh report"}`);
  if (holdouts > 0) notes.push(`${several(holdouts, "silent node")} may still have a higher ceiling`);
  if (omitted > 0) notes.push(`${count(omitted)} more are in splay wiring`);
  return notes.join("; ");
}

/** @type {(site: Feed<pb.GetSiteResponse>) => {feed: Feed<unknown>, draw: () => void}} */
export function wiringPanel(site) {
  const feed = new Feed(1, async () => (site.value?.wiring ? call("GetWiring", { most: rows }) : undefined));
  function draw() {
    if (site.value?.wiring && !feed.value && !feed.failure) feed.hurry();
    byId("wiring-panel").hidden = !site.value?.wiring;
    show("wiring-note", feed.value && note(feed.value));
    show("wiring", feed.value ? limitsTable(feed.value.limits) : empty(feed.failure?.message ?? ""));
    markStale("wiring-panel", feed.staleness(feed.value));
  }
  return { feed, draw };
}
