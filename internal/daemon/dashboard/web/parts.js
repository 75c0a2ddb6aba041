// Pieces that several pages use.

import { byId, html, svg } from "./dom.js";
import { moment, span } from "./format.js";

/** @import { Child } from "./dom.js" */
/** @typedef {"good" | "warn" | "bad" | ""} Tone */

/** @type {(age: number) => string | false} */
export const staleLabel = (age) => age > 0 && `stale: ${span(age)} old`;

/** Dims a panel and labels it with its age, or undoes that if age is 0. @type {(id: string, age: number) => void} */
export function markStale(id, age) {
  const label = staleLabel(age);
  if (label) byId(id).dataset.stale = label;
  else delete byId(id).dataset.stale;
}

/** @type {(parts: {title: string, value: Child, note: Child, bar?: Child, tone?: Tone, stale?: number}) => Element} */
export const tile = ({ title, value, note, bar, tone = "", stale = 0 }) =>
  html(
    "section",
    { class: `panel tile ${tone}`, "data-stale": staleLabel(stale) },
    html("h2", {}, title),
    html("strong", {}, value),
    bar,
    html("p", {}, note),
  );

/** Bars over one another, each a class and a part of the whole. @type {(...bars: [string, number][]) => Element} */
export const meter = (...bars) =>
  svg(
    "svg",
    { class: "meter", "aria-hidden": "true" },
    bars.map(([kind, part]) => svg("rect", { class: kind, height: "100%", width: `${Math.min(100, 100 * part || 0)}%` })),
  );

/** @type {(text: string, tone?: Tone) => Element} */
export const tag = (text, tone = "") => html("span", { class: `tag ${tone}` }, text);

/** @type {(text: string) => Element} */
export const empty = (text) => html("p", { class: "empty" }, text);

/**
 * A column is its heading, its cell in a row, and the class of both. Rows that come and go need a key.
 * @type {<Row>(rows: Row[], columns: [string, (row: Row) => Child, string?][], key?: (row: Row) => string) => Element}
 */
export const table = (rows, columns, key) =>
  html(
    "table",
    {},
    html(
      "thead",
      {},
      html(
        "tr",
        {},
        columns.map(([heading, , kind]) => html("th", { class: kind, scope: "col" }, heading)),
      ),
    ),
    html(
      "tbody",
      {},
      rows.map((row) =>
        html(
          "tr",
          { "data-key": key?.(row) },
          columns.map(([heading, cell, kind]) => html("td", { class: kind, "data-heading": heading }, cell(row))),
        ),
      ),
    ),
  );

/** Text that a user chose. It cannot reorder its neighbours or crowd them out. @type {(text?: string) => Element} */
export const usersText = (text) => html("bdi", { title: text }, text);

/** @type {(job: {id: string}) => Element} */
export const jobLink = (job) => html("a", { href: `#/job/${job.id}` }, job.id);

/** @type {(name: string) => Element} */
export const nodeLink = (name) => html("a", { href: `#/node/${encodeURIComponent(name)}` }, usersText(name));

/** Stands in for an answer that has not come. @type {(feed: {failure?: Error}) => Element} */
export const pending = ({ failure }) => empty(failure ? `Not available: ${failure.message}` : "Loading…");

/**
 * The links beneath one page of a list.
 * @param {string} summary of the whole list
 * @param {string} current this page's token
 * @param {string} next the next one's
 * @param {(token: string) => string} link
 */
export const pager = (summary, current, next, link) =>
  html(
    "nav",
    { class: "pager", "aria-label": "Pages of the list" },
    summary,
    html("a", { href: link(""), hidden: current === "" }, "First page"),
    next !== "" && html("a", { href: link(next), rel: "next" }, "Next page"),
  );

/** One of several links that choose a view. @type {(href: string, current: boolean, ...label: Child[]) => Element} */
export const viewLink = (href, current, ...label) => html("a", { href, "aria-current": current && "page" }, label);

/** Says what a record lacks. @type {(gaps: pb.RecordGap[]) => Element[]} */
export const gapRemarks = (gaps) =>
  gaps.map(({ from, to, text }) =>
    html(
      "p",
      { class: "remark warn" },
      "Incomplete",
      from && ` from ${moment(Date.parse(from))}`,
      to && ` until ${moment(Date.parse(to))}`,
      `: ${text}.`,
    ),
  );
