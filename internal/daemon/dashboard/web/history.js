// The history's page: a series and the swing over any range of time, with the events of that range.

import { call, Failure, Feed } from "./api.js";
import { byId, html, input, show } from "./dom.js";
import { showEvents } from "./events.js";
import { count, moment, percent, seconds, several, span, watts } from "./format.js";
import { markStale, pending, tile, viewLink } from "./parts.js";
import { asTyped, historyLink, iso, rangeIn, scaled, setSiteNow, shifted } from "./range.js";
import { Timeline } from "./timeline.js";

/** @import { Range } from "./range.js" */
/** An answer, with the range that was asked for and its unit. @typedef {pb.GetHistoryResponse & {range: Range, amount: import("./timeline.js").Amount}} History */

const presets = { "10m": "10 min", "1h": "1 hour", "24h": "24 hours", "7d": "7 days", "30d": "30 days" };
const mostEvents = 200;
/** A selector of thousands of series takes a second to lay out, and nobody can find one in it. */
const mostChoices = 100;
const reportPatienceMs = 35_000;

const currentQuery = () => new URLSearchParams(location.hash.split("?")[1]);

/** @type {(range: Range) => void} */
const goTo = (range) => location.assign(historyLink(range, currentQuery()));

/** This address with one parameter changed. @type {(name: string, value: string) => string} */
function linkWith(name, value) {
  const query = currentQuery();
  query.set(name, value);
  return `#/history?${query}`;
}

/** @type {(query: URLSearchParams) => Range} */
function requireRange(query) {
  const range = rangeIn(query);
  if (range instanceof Failure) throw range;
  return range;
}

/** @type {(range: Range) => {from: string, to: string}} */
const asSent = ({ from, to }) => ({ from: iso(from), to: iso(to) });

/** @type {(value: number) => string} */
const wattHours = (value) => `${watts(value)}h`;

/** @type {(query: URLSearchParams, series: string) => Promise<History>} */
async function readHistory(query, series) {
  const points = Math.min(600, Math.round(innerWidth / 2));
  const range = requireRange(query);
  const answer = await call("GetHistory", { ...asSent(range), series, points });
  // "The last hour" is by the site's clock, which only an answer tells. If that is not this browser's, the page begins again.
  const corrected = setSiteNow(answer.now);
  if (corrected) dispatchEvent(new HashChangeEvent("hashchange"));
  return { ...answer, range, amount: series === "store/charge" ? wattHours : watts };
}

/** Saves the grid's report for the range in the address. @param {"html" | "csv"} format */
async function saveReport(format) {
  show("report-note", "Making the report…");
  try {
    const range = asSent(requireRange(currentQuery()));
    const report = await call("GetGridReport", { ...range, format: `REPORT_FORMAT_${format.toUpperCase()}` }, reportPatienceMs);
    const link = document.createElement("a");
    link.href = URL.createObjectURL(new Blob([report.document], { type: "application/octet-stream" }));
    link.download = `grid-report-${range.from.slice(0, 16)}-${range.to.slice(0, 16)}.${format}`.replaceAll(":", "");
    link.click();
    URL.revokeObjectURL(link.href);
    show("report-note", `Downloaded ${link.download}${report.freshness?.stale ? `, which may be stale: ${report.freshness.reason}` : ""}.`);
  } catch (error) {
    if (!(error instanceof Failure)) throw error;
    show("report-note", `No report: ${error.message}.`);
  }
}

/** @type {(history: History, stale: number) => Element[]} */
function summaryTiles({ points, gaps, from = "", to = "", now = "", oldest, step_s: step, amount }, stale) {
  const measured = points.reduce((sum, point) => sum + point.measured_s, 0);
  const elapsed = (Math.min(Date.parse(to), Date.parse(now)) - Date.parse(from)) / 1000;
  const recorded = tile({
    title: "Recorded",
    value: measured > 0 ? span(measured) : "Nothing",
    note:
      measured > 0
        ? `${percent(Math.min(1, measured / elapsed))} of the range${gaps.length > 0 ? `, with ${several(gaps.length, "gap")}` : ""}`
        : oldest && `the record begins at ${moment(Date.parse(oldest))}`,
    stale,
  });
  if (points.length === 0) return [recorded];
  const highest = points.reduce((a, b) => (b.high_w > a.high_w ? b : a));
  const wellHeard = points.filter((point) => point.well_heard_s > 0);
  const counted = wellHeard.length > 0 ? wellHeard : points;
  const weight = (/** @type {pb.HistoryPoint} */ point) => point.well_heard_s || point.measured_s;
  const lowest = counted.reduce((a, b) => (b.low_w < a.low_w ? b : a));
  const mean =
    counted.reduce((sum, point) => sum + point.mean_w * weight(point), 0) / counted.reduce((sum, point) => sum + weight(point), 0);
  const lacks = points.some((point) => point.silent_nodes > 0) ? ", which leaves out silent nodes" : "";
  const when = (/** @type {pb.HistoryPoint} */ { at = "", silent_nodes: silent }) =>
    `${step > 1 ? `in the ${span(step)} from` : "at"} ${moment(Date.parse(at))}${silent > 0 ? ", with some nodes silent" : ""}`;
  return [
    tile({ title: "Highest", value: amount(highest.high_w), note: when(highest), stale }),
    tile({ title: "Mean", value: measured > 0 ? amount(mean) : "–", note: `of what was recorded${lacks}`, stale }),
    tile({ title: "Lowest", value: amount(lowest.low_w), note: when(lowest), stale }),
    recorded,
  ];
}

/** @type {(query: URLSearchParams) => void} */
function showControls(query) {
  const last = query.has("from") ? "" : (query.get("last") ?? "1h");
  show(
    "presets",
    Object.entries(presets).map(([length, name]) => viewLink(historyLink(length, query), length === last, name)),
  );
  const range = rangeIn(query);
  const moves =
    range instanceof Failure
      ? {}
      : { "← Earlier": shifted(range, -0.5), "Zoom in": scaled(range, 0.5), "Zoom out": scaled(range, 2), "Later →": shifted(range, 0.5) };
  show(
    "moves",
    Object.entries(moves).map(([name, next]) => html("a", { href: historyLink(next, query) }, name)),
  );
  const all = query.get("events") === "all";
  show(
    "event-views",
    viewLink(linkWith("events", "site"), !all, "Site-wide"),
    viewLink(linkWith("events", "all"), all, "Also nodes and jobs"),
  );
}

/** A site may have thousands of series. They are listed by whole days, so the list outlasts a zoom. @type {{days: string, feed: Feed<pb.ListHistorySeriesResponse>} | undefined} */
let listing;
/** The latest names that came. @type {string[]} */
let listed = [];

/** @type {(range: Range | Failure) => Feed<pb.ListHistorySeriesResponse>} */
function seriesNames(range) {
  const request = range instanceof Failure ? {} : asSent(range);
  const days = String(Object.values(request).map((time) => time.slice(0, 10)));
  if (listing?.days !== days) listing = { days, feed: new Feed(300, () => call("ListHistorySeries", request)) };
  return listing.feed;
}

/**
 * Offers the first series that match the search. Until the names have come the last ones stay, so that the arrow keys can go on through them.
 * @type {(names: string[] | undefined, chosen: string) => void}
 */
function showSeries(names, chosen) {
  listed = names ?? listed;
  const search = input("series-search");
  search.hidden = listed.length <= mostChoices && search.value === "";
  const text = search.value.trim().toLowerCase();
  const found = listed.filter((name) => name.toLowerCase().includes(text));
  show(
    "series",
    [...new Set(["site", ...found.slice(0, mostChoices), chosen])].map((name) => html("option", { value: name }, name)),
    found.length > mostChoices && html("option", { disabled: true }, `search for the other ${count(found.length - mostChoices)}`),
  );
  if (input("series").value !== chosen) input("series").value = chosen;
}

const charts = [new Timeline("past-draw", goTo), new Timeline("past-swing", goTo)];

byId("range-form").addEventListener("submit", (event) => {
  event.preventDefault();
  goTo({ from: Date.parse(input("from").value), to: Date.parse(input("to").value) });
});
byId("series").addEventListener("change", () => location.assign(linkWith("series", input("series").value)));
byId("series-search").addEventListener("input", () => showSeries(undefined, input("series").value));
byId("report-html").addEventListener("click", () => saveReport("html"));
byId("report-csv").addEventListener("click", () => saveReport("csv"));

/** @type {(query: URLSearchParams) => import("./main.js").Page} */
export function historyPage(query) {
  const series = query.get("series") || "site";
  const first = rangeIn(query);
  // Only a short range changes enough to be worth asking for often.
  const every = first instanceof Failure || first.to - first.from > 3600_000 ? 30 : 2;
  const feeds = [series, "swing/60s"].map((name) => new Feed(every, () => readHistory(query, name)));
  const names = seriesNames(first);
  const events = new Feed(every, async () =>
    call("ListEvents", { ...asSent(requireRange(query)), site_wide: query.get("events") !== "all", page_size: mostEvents }),
  );
  const filled = { from: input("from").value, to: input("to").value };
  let filledOnce = false;
  fillRange();
  show("report-note");

  /** Has each field follow the range, until the reader takes to it. */
  function fillRange() {
    const range = rangeIn(query);
    if (range instanceof Failure) return;
    for (const name of /** @type {const} */ (["from", "to"])) {
      const field = input(name);
      if (field.value !== filled[name] || (filledOnce && field === document.activeElement)) continue;
      field.value = asTyped(range[name]);
      filled[name] = field.value;
    }
    filledOnce = true;
  }

  function draw() {
    fillRange();
    showControls(query);
    showSeries(names.value?.series, series);
    const [{ value: history }] = feeds;
    show("past-tiles", history && summaryTiles(history, feeds[0].staleness(history)));
    show("past-step", history && ` in each ${history.step_s < 1 ? seconds(history.step_s) : span(history.step_s)}`);
    feeds.forEach((feed, i) => {
      markStale(`${charts[i].id}-panel`, feed.staleness(feed.value));
      if (!feed.value) charts[i].clear(pending(feed));
      else
        charts[i].show({
          range: (history ?? feed.value).range,
          answer: feed.value,
          amount: feed.value.amount,
          events: events.value?.events ?? [],
        });
    });
    showEvents("past-events", events, "Choose a shorter range to see the earlier ones, here and on the charts.", query);
  }
  const others = [feeds[1], events, names];
  return { id: "history", section: "#/history", title: "History", main: feeds[0], others, hasControls: true, keepsScroll: true, draw };
}
