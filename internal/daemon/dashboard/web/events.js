// A list of events, with links to their times, nodes and jobs.

import { html, show } from "./dom.js";
import { count, moment } from "./format.js";
import { empty, gapRemarks, markStale, nodeLink, pending, table, tag } from "./parts.js";
import { around, historyLink } from "./range.js";

/** How much of the history an event's link shows. */
const contextMs = 120_000;
const linkedNodes = 3;

/** @type {Record<string, import("./parts.js").Tone>} */
const tones = { SEVERITY_NOTICE: "warn", SEVERITY_WARNING: "bad" };

/** @type {(event: pb.ClusterEvent) => import("./parts.js").Tone} */
export const toneOf = (event) => tones[event.severity] ?? "";

/** @type {(event: pb.ClusterEvent) => Element} */
const subjects = ({ job, nodes }) =>
  html(
    "span",
    { class: "subjects" },
    job !== "0" && html("a", { href: `#/job/${job}` }, `job ${job}`),
    nodes.slice(0, linkedNodes).map(nodeLink),
  );

/** @type {(events: pb.ClusterEvent[], query?: URLSearchParams) => Element} */
const eventsTable = (events, query) =>
  table(
    events,
    [
      ["When", ({ time = "" }) => html("a", { href: historyLink(around(Date.parse(time), contextMs), query) }, moment(Date.parse(time)))],
      ["Kind", (event) => tag(event.kind, toneOf(event))],
      ["What", (event) => event.text, "wide"],
      ["About", subjects],
    ],
    (event) => event.id,
  );

/**
 * Fills a panel with the first page of some events.
 * @param {string} id of the panel's body, and with "-panel" of the panel
 * @param {import("./api.js").Feed<pb.ListEventsResponse>} feed
 * @param {string} more how to see those that the page leaves out
 * @param {URLSearchParams} [query] what the links to the history keep
 */
export function showEvents(id, feed, more, query) {
  markStale(`${id}-panel`, feed.staleness(feed.value));
  if (!feed.value) return show(id, pending(feed));
  const { events, gaps, next_page_token: next } = feed.value;
  show(
    id,
    next !== "" && html("p", { class: "remark warn" }, `Only the latest ${count(events.length)} are shown. ${more}`),
    gapRemarks(gaps),
    events.length > 0 ? eventsTable(events, query) : empty("No event was recorded"),
  );
}
