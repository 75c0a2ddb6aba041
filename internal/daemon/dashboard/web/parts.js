// Pieces that several pages use.

import { byId, html, svg } from "./dom.js";
import { span } from "./format.js";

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

/** @type {(job: pb.Job) => Element} */
export const jobLink = (job) => html("a", { href: `#/job/${job.id}` }, job.id);
