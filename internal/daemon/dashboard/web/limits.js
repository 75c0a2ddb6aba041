// The tiles that say how the site stands against its cap, its surge rating and its swing budget.

import { staleAfter } from "./api.js";
import { count, energy, percent, seconds, watts } from "./format.js";
import { meter, tile } from "./parts.js";

/** @typedef {Omit<Parameters<typeof tile>[0], "title">} Reading */

/** @type {(t: pb.Telemetry) => string} */
const heardOnly = (t) => (t.silent_floors_w > 0 ? "; this leaves out silent nodes" : "");

/** @type {Record<string, import("./parts.js").Tone>} */
const tones = { COMPLIANCE_KEPT: "good", COMPLIANCE_EXCEEDED: "bad" };

/**
 * The API's verdict. One that is no longer being renewed says nothing of the present, so it gives no headroom.
 * @type {(site: pb.GetSiteResponse, unanswered: boolean) => Reading}
 */
function standing({ standing: s, telemetry: t, outage }, unanswered) {
  if (!s) return { value: "Not known", note: "the controller that answers has yet to be upgraded", tone: "warn" };
  if (unanswered) return { value: "Not known", note: `No controller answers. It was last seen ${s.verdict.toLowerCase()}.`, tone: "warn" };
  const bar =
    t && t.age_s <= staleAfter
      ? meter(["granted", t.granted_w / s.bound_w], ["draw", t.draw_w / s.bound_w])
      : meter(["granted", (outage?.draw_w ?? s.bound_w) / s.bound_w]);
  return { value: s.verdict, bar: s.bound_w > 0 && bar, note: s.detail, tone: tones[s.compliance] ?? "warn" };
}

/** @type {Record<string, string>} */
const boundNames = {
  BOUND_NONE: "Nothing",
  BOUND_CAP: "The cap",
  BOUND_FEEDER_CAP: "A feeder's cap",
  BOUND_NAMED_LIMIT: "A named limit",
  BOUND_CURTAILMENT: "A curtailment",
  BOUND_RESTORE: "A restore",
  BOUND_ALLOCATIONS: "Allocations",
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
    note: `${why}${energy(t.ballast_j)} under this leader (an estimate), billed to no job${lacking}`,
  };
}

/** @type {(site: pb.GetSiteResponse, stale: number, unanswered: boolean) => Element[]} */
export const limitTiles = (site, stale, unanswered) => [
  tile({ title: "The site is", ...standing(site, unanswered), stale }),
  tile({ title: "Power is held down by", ...heldDown(site), stale }),
  tile({ title: "Swing over 60 s", ...swing(site), stale }),
  tile({ title: "Steepest second", ...steepestSecond(site), stale }),
  tile({ title: "Surge in use", ...surge(site), stale }),
  tile({ title: "Ballast", ...ballast(site), stale }),
];
