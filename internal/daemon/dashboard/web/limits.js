// The tiles that say how the site stands against its cap, its surge rating and its swing budget.

import { staleAfter } from "./api.js";
import { count, energy, percent, seconds, watts } from "./format.js";
import { meter, tile } from "./parts.js";

/** @typedef {Omit<Parameters<typeof tile>[0], "title">} Reading */

/** @type {(t: pb.Telemetry) => string} */
const heardOnly = (t) => (t.silent_floors_w > 0 ? "; this leaves out silent nodes" : "");

/** What is known when nothing measures the draw. The grants are under the cap whoever leads. @type {(site: pb.GetSiteResponse) => Reading} */
function unmeasured({ cap_w: ordered, cap_in_force_w: cap, outage, freshness }) {
  const allocated = outage?.draw_w ?? cap;
  const cut = ordered > 0 && ordered < cap;
  const room = cut ? `; ${watts(ordered)} is ordered and not yet in force` : `, or ${watts(Math.max(cap - allocated, 0))} of headroom`;
  const why = freshness?.stale ? "With no majority, nodes keep their allocations" : "Nodes with no lease keep their allocations";
  return {
    value: "Granted under its cap",
    bar: meter(["granted", allocated / cap]),
    note: `The draw is not measured. ${why}: up to ${watts(allocated)} of ${watts(cap)}${room}.`,
    tone: "warn",
  };
}

/** @type {(site: pb.GetSiteResponse) => Reading} */
function standing(site) {
  const { telemetry: t, cap_in_force_w: cap } = site;
  const ordered = site.cap_w;
  const cut = ordered > 0 && (!cap || ordered < cap) ? `; ${watts(ordered)} is ordered and not yet in force` : "";
  if (!cap) return { value: "Not capped", note: `${t ? `it draws ${watts(t.draw_w)}` : "the draw is not measured"}${cut}`, tone: "warn" };
  if (!t || t.age_s > staleAfter) return unmeasured(site);
  const bar = meter(["granted", t.granted_w / cap], ["draw", t.draw_w / cap]);
  const most = t.draw_w + t.silent_floors_w;
  const silent =
    t.silent_floors_w > 0
      ? ` and up to ${watts(t.silent_floors_w)} more on silent nodes, if they keep to their allocations, which is not confirmed`
      : "";
  const figures = `it draws ${watts(t.draw_w)}${silent}, with ${watts(t.granted_w)} granted of ${watts(cap)}${cut}`;
  if (t.draw_w <= cap) {
    if (most > cap) return { value: "Perhaps over its cap", bar, note: figures, tone: "warn" };
    const late = ordered > 0 && most > ordered;
    const value = late ? "Coming down to its cap" : "Under its cap";
    return { value, bar, note: late ? figures : `${watts(cap - most)} of headroom: ${figures}`, tone: late ? "warn" : "good" };
  }
  const rated = site.surge_in_force !== undefined && t.surge_used <= 1;
  return {
    value: rated ? "In a rated surge" : "Over its cap",
    bar,
    note: `${watts(t.draw_w - cap)} over: ${figures}`,
    tone: rated ? "warn" : "bad",
  };
}

/** @type {Record<string, string>} */
const boundNames = {
  BOUND_NONE: "Nothing",
  BOUND_CAP: "The cap",
  BOUND_FEEDER_CAP: "A feeder's cap",
  BOUND_NAMED_LIMIT: "A named limit",
  BOUND_PEAKS: "Trimmed peaks",
  BOUND_SWING_BUDGET: "The swing budget",
};

/** @type {(site: pb.GetSiteResponse) => Reading} */
const heldDown = ({ telemetry: t }) => ({ value: (t && boundNames[t.bound]) ?? "–", note: t?.bound_reason || "not known" });

/** @type {(site: pb.GetSiteResponse) => Reading} */
function swing({ telemetry: t }) {
  if (!t?.swing_bound_w) return { value: "–", note: "not measured" };
  const allowed = t.swing_bound_w > 1.01 * t.swing_budget_w ? ` (${watts(t.swing_bound_w)} with allowances)` : "";
  return {
    value: watts(t.swing_w),
    bar: meter(["draw", t.swing_w / t.swing_bound_w]),
    note: t.returning
      ? "power is returning: no bound applies"
      : `the budget is ${watts(t.swing_budget_w)} a minute${allowed}${heardOnly(t)}`,
    tone: t.swing_w > t.swing_bound_w && !t.returning ? "bad" : "",
  };
}

/** @type {(site: pb.GetSiteResponse) => Reading} */
function steepestSecond({ telemetry: t, second_limit_w: limit, band }) {
  if (!t) return { value: "–", note: "not measured" };
  const amplitude = t.band_amplitude_w;
  const notes = [limit ? `alerts at ${watts(limit)}` : "in the last minute"];
  if (band && amplitude !== undefined)
    notes.push(`${band.low_hz} to ${band.high_hz} Hz has ${watts(amplitude)}, and alerts at ${watts(band.limit_w)}`);
  const over = (limit > 0 && t.steepest_second_w > limit) || (band && (amplitude ?? 0) > band.limit_w);
  return {
    value: watts(t.steepest_second_w),
    bar: limit > 0 && meter(["draw", t.steepest_second_w / limit]),
    note: notes.join("; ") + heardOnly(t),
    tone: over ? "bad" : "",
  };
}

/** @type {(site: pb.GetSiteResponse) => Reading} */
function surge({ telemetry: t, surge_in_force: rating }) {
  if (!rating) return { value: "None", note: "the cap has no surge rating" };
  const rated = `${rating.ratio}× for ${seconds(rating.seconds)}`;
  if (!t) return { value: "–", note: `the rating is ${rated}` };
  return {
    value: percent(t.surge_used),
    bar: meter(["draw", t.surge_used]),
    note: `of ${rated}, in the last minute; limits may exceed grants by ${watts(t.surge_relied_w)}${heardOnly(t)}`,
    tone: t.surge_used > 1 ? "bad" : "",
  };
}

/** @type {(site: pb.GetSiteResponse) => Reading} */
function ballast({ telemetry: t, ballast: allowed, gpus, gpus_without_ballast: without }) {
  if (gpus > 0 && without === gpus) return { value: "None", note: "no GPU here can burn power to hold the draw up" };
  if (!allowed) return { value: "Off", note: "an operator has turned it off" };
  if (!t) return { value: "–", note: "not measured" };
  const why = t.burning_reason && `${t.burning_reason}; `;
  const lacking = without > 0 ? `; ${count(without)} of ${count(gpus)} GPUs have none` : "";
  return {
    value: watts(t.ballast_w),
    bar: meter(["ballast", t.ballast_w / t.draw_w]),
    note: `${why}${energy(t.ballast_j)} under this leader, billed to no job${lacking}`,
  };
}

/** @type {(site: pb.GetSiteResponse, stale: number) => Element[]} */
export const limitTiles = (site, stale) => [
  tile({ title: "The site is", ...standing(site), stale }),
  tile({ title: "Power is held down by", ...heldDown(site), stale }),
  tile({ title: "Swing over 60 s", ...swing(site), stale }),
  tile({ title: "Steepest second", ...steepestSecond(site), stale }),
  tile({ title: "Surge in use", ...surge(site), stale }),
  tile({ title: "Ballast", ...ballast(site), stale }),
];
