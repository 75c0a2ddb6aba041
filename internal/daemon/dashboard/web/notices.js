// The notices above the site's tiles that repeat a warning of `splay status`.

import { html } from "./dom.js";
import { energy, seconds, span, watts } from "./format.js";
import { staleLabel } from "./parts.js";

/** @typedef {(site: pb.GetSiteResponse, stale: number) => Element | false} Notice */

/** A fill or a drain that will take fewer seconds than this needs no notice. */
const longRamp = 60;

/** @type {(title: string, stale: number, ...body: import("./dom.js").Child[]) => Element} */
export const warning = (title, stale, ...body) =>
  html("section", { class: "panel warn", "data-stale": staleLabel(stale) }, html("h2", {}, title), ...body);

/** @type {(...text: import("./dom.js").Child[]) => Element} */
const paragraph = (...text) => html("p", {}, ...text);

/** @type {Notice} */
export const wrongClocks = ({ clock_warning: text }, stale) => Boolean(text) && warning("A clock is wrong", stale, paragraph(text));

/** @type {Notice} */
export function silentPeaks({ outage }, stale) {
  if (!outage) return false;
  const { given_way_w: givenWay, exposed_w: exposed, uncoverable_w: uncoverable, exposed_beneath_limits_w: beneath } = outage;
  /** @type {(what: string, uncovered: number) => Element | false} */
  const rests = (what, uncovered) =>
    uncovered > 0 &&
    paragraph(`${what} rests on their GPUs obeying their limits, since ${watts(uncovered)} of their peaks is not covered.`);
  const hopeless = `Those peaks would pass the cap by ${watts(uncoverable)} even with every other node at its floor.`;
  return (
    givenWay + exposed + beneath > 0 &&
    warning(
      "Silent nodes could draw their peaks",
      stale,
      givenWay > 0 && paragraph(`The other nodes have given up ${watts(givenWay)} for those peaks.`),
      rests("The cap", exposed),
      uncoverable > 0 && paragraph(hopeless, " Only cutting the silent nodes' power makes the cap sure."),
      rests("A named limit", beneath),
      paragraph("If they are off, say so with ", html("code", {}, "splay nodes down"), "."),
    )
  );
}

/** @type {Notice} */
export function gridLimits({ contract }, stale) {
  if (!contract?.margins.length) return false;
  const passed = contract.margins.flatMap(({ limit, budget, measured_w: measured = 0 }) => {
    if (!limit || budget || measured <= limit.limit_w) return []; // the budget has a tile
    const what = limit.to_hz > 0 ? `The amplitude from ${limit.from_hz} to ${limit.to_hz} Hz` : "The swing";
    return paragraph(`${what} over ${seconds(limit.window_s)} is ${watts(measured)}, where the limit is ${watts(limit.limit_w)}.`);
  });
  const lapsed = contract.sealed && !contract.guaranteed && paragraph(`The corridor gives no guarantee at present: ${contract.reason}.`);
  if (passed.length > 0) return warning("A grid's limit is exceeded", stale, ...passed, lapsed);
  return lapsed && warning("The limits on the swing are not guaranteed", stale, lapsed);
}

/** @type {Notice} */
export function slowRamp({ telemetry: t }, stale) {
  if (!t) return false;
  const fills = t.swing_fill_s >= longRamp;
  const drains = t.swing_drain_s >= longRamp;
  const burns = `will burn about ${energy(t.swing_drain_j)}, unless jobs start or end`;
  const command = html("code", {}, `splay swing set ${watts(t.swing_suggested_w)}`);
  return (
    (fills || drains) &&
    warning(
      `The swing budget slows the site's ${drains ? "drain" : "fill"} (an estimate)`,
      stale,
      fills && paragraph(`The jobs will have their power in about ${span(t.swing_fill_s)}.`),
      drains && paragraph(`The ballast will be out in about ${span(t.swing_drain_s)}, and ${burns}.`),
      t.swing_suggested_w > t.swing_budget_w && paragraph(command, " ends it sooner, if your grid allows that much in a minute."),
    )
  );
}
