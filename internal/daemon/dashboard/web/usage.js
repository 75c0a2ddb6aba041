// What was used in a month, by project or by user, and in each month.

import { call, Feed } from "./api.js";
import { html, show } from "./dom.js";
import { billed } from "./format.js";
import { empty, gapRemarks, markStale, meter, pager, pending, table, tile, usersText, viewLink } from "./parts.js";
import { iso, siteNow } from "./range.js";

const rows = 100;
const tenths = new Intl.NumberFormat("en", { minimumFractionDigits: 1, maximumFractionDigits: 1 });

/** Each view's heading, and what its row with no name is called. */
const views = { project: ["Project", "no project"], user: ["User", "no user"], month: ["Month", "no date"] };

/** @typedef {keyof typeof views} View */

/** The month that is so many after another, in UTC. @type {(month: string, later: number) => string} */
function monthAfter(month, later) {
  const [year, number] = month.split("-").map(Number);
  return new Date(Date.UTC(year, number - 1 + later)).toISOString().slice(0, 7);
}

/** @type {(by: string, month: string, after?: string) => string} */
const usageLink = (by, month, after) => `#/usage?${new URLSearchParams({ by, month, ...(after && { after }) })}`;

/** @type {(total: pb.Usage, stale: number) => Element[]} */
const totalTiles = (total, stale) => [
  tile({ title: "GPU-hours", value: tenths.format(total.gpu_hours), note: "running jobs count up to now", stale }),
  tile({
    title: "Energy",
    value: billed(total),
    note: `of the GPUs alone${total.estimated_energy_j > 0 ? "; an estimate beside ballast" : ""}`,
    stale,
  }),
  tile({ title: "GPU-hours lost to caps", value: tenths.format(total.estimated_lost_to_caps_gpu_hours), note: "an estimate", stale }),
  tile({ title: "GPU-hours not measured", value: tenths.format(total.unmeasured_gpu_hours), note: "the energy leaves these out", stale }),
];

/** @type {(answer: pb.GetUsageResponse, by: View) => Element} */
function usageTable({ rows: used }, by) {
  const [heading, unnamed] = views[by];
  const most = Math.max(...used.map((row) => row.gpu_hours));
  const name = (/** @type {pb.Usage} */ row) => {
    if (row[by] === "") return html("i", {}, unnamed);
    return by === "month" ? html("a", { href: usageLink("project", row.month) }, row.month) : usersText(row[by]);
  };
  return table(used, [
    [heading, name],
    ["Use", (row) => meter(["draw", row.gpu_hours / most]), "wide"],
    ["GPU-hours", (row) => tenths.format(row.gpu_hours), "number labelled"],
    ["Energy", (row) => billed(row), "number labelled"],
    ["Lost to caps", (row) => tenths.format(row.estimated_lost_to_caps_gpu_hours), "number labelled"],
    ["Not measured", (row) => tenths.format(row.unmeasured_gpu_hours), "number labelled"],
  ]);
}

/** What is said where privacy hides the other projects. @type {(total?: pb.Usage) => string} */
const siteNote = (total) =>
  total ? ` Only your projects are shown. The whole site used ${tenths.format(total.gpu_hours)} GPU-hours and ${billed(total)}.` : "";

/** @type {(query: URLSearchParams) => import("./main.js").Page} */
export function usagePage(query) {
  const names = /** @type {View[]} */ (Object.keys(views));
  const by = names.find((name) => name === query.get("by")) ?? "project";
  const asked = query.get("month") ?? ""; // by default the present one, on the site's clock
  const after = query.get("after") ?? "";
  const request = by === "month" ? { all_months: true, by: [by] } : { last_month: asked, by: ["month", by] };
  const feed = new Feed(10, () => call("GetUsage", { ...request, page_size: rows, page_token: after }));

  function draw() {
    const present = iso(siteNow()).slice(0, 7);
    const month = /^\d{4}-\d\d$/.test(asked) ? asked : feed.value?.rows.at(-1)?.month || present;
    show(
      "usage-views",
      names.map((name) => viewLink(usageLink(name, month), name === by, `By ${name}`)),
    );
    const nearby =
      by === "month" ? [] : [-2, -1, 0, 1].map((later) => monthAfter(month, later)).filter((other) => other <= present || other <= month);
    show(
      "months",
      nearby.map((other) => viewLink(usageLink(by, other), other === month, other)),
    );
    const stale = feed.staleness(feed.value);
    show("usage-tiles", feed.value?.total && totalTiles(feed.value.total, stale));
    markStale("usage-list", stale);
    if (!feed.value) return show("usage-list", pending(feed));
    show(
      "usage-list",
      gapRemarks(feed.value.gaps),
      feed.value.rows.length > 0 ? usageTable(feed.value, by) : empty("No use was recorded"),
      pager(`Months are in UTC.${siteNote(feed.value.site_total)}`, after, feed.value.next_page_token, (token) =>
        usageLink(by, month, token),
      ),
    );
  }
  return { id: "usage", section: "#/usage", title: "Usage", main: feed, others: [], hasControls: true, draw };
}
