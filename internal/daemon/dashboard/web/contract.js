// What comes off the site's cap: curtailments, and the other load that its own meter shows.

import { byId, html, show } from "./dom.js";
import { span, watts } from "./format.js";
import { markStale, tag, usersText } from "./parts.js";

const moment = new Intl.DateTimeFormat("en-GB", {
  day: "numeric",
  month: "short",
  hour: "numeric",
  minute: "numeric",
  timeZoneName: "short",
});

/** @type {Record<string, string>} */
const stages = { CURTAILMENT_STATE_FALLING: "falling", CURTAILMENT_STATE_HOLDING: "holding", CURTAILMENT_STATE_RISING: "rising again" };

/** @type {(c: pb.Curtailment) => Element} */
function curtailment(c) {
  const stage = stages[c.state];
  const from = c.start ? `From ${moment.format(new Date(c.start))}` : "From now";
  const until = c.end ? moment.format(new Date(c.end)) : "it is ended";
  return html(
    "li",
    { "data-key": c.id },
    html("h3", {}, watts(c.cap_w), stage ? tag(stage, "warn") : tag(`in ${span(c.starts_in_s)}`)),
    html("p", {}, `${from} until ${until}, ${c.ramp_s > 0 ? `on a ramp of ${span(c.ramp_s)}` : "with no ramp"}.`),
    html("p", {}, `No. ${c.id}, by `, usersText(c.by), c.reason !== "" && [": ", usersText(c.reason)]),
    c.unshed_w > 0 && html("p", { class: "bad" }, `${watts(c.unshed_w)} of this cut cannot be shed.`),
  );
}

/** @type {Record<string, [string, import("./parts.js").Tone]>} */
const meterStates = {
  METER_STATE_LEARNING: ["too few readings yet", ""],
  METER_STATE_TRUSTED: ["trusted", "good"],
  METER_STATE_SILENT: ["not trusted: silent", "warn"],
  METER_STATE_FROZEN: ["not trusted: frozen", "warn"],
  METER_STATE_LATE: ["not trusted: late", "warn"],
  METER_STATE_IMPLAUSIBLE: ["not trusted: not credible", "bad"],
  METER_STATE_UNMATCHED: ["not trusted: no sum from the nodes", "warn"],
};

/** @type {(m: pb.Meter, silent: boolean) => import("./dom.js").Child[]} */
function siteMeter({ reading_w, age_s, difference_w, kept_w, state, settings }, silent) {
  const most = settings?.most_w ?? 0;
  const over = (difference_w ?? 0) > most;
  return [
    html(
      "h3",
      {},
      reading_w === undefined ? "No reading" : watts(reading_w),
      tag(...(meterStates[state] ?? ["no word from a leader", "warn"])),
    ),
    reading_w !== undefined && html("p", {}, `That reading is ${span(age_s)} old.`),
    difference_w !== undefined &&
      html(
        "p",
        { class: over && "bad" },
        `The meter reads ${watts(Math.abs(difference_w))} ${difference_w < 0 ? "less" : "more"} than the nodes' sum`,
        silent && ", which leaves out silent nodes",
        over ? `. That is over the ${watts(most)} expected.` : ".",
      ),
    html("p", {}, `${watts(kept_w)} of the cap is kept for cooling and other load.`),
  ];
}

/** @type {(site: pb.GetSiteResponse, stale: number) => void} */
export function showContract({ curtailments, meter, telemetry }, stale) {
  byId("curtailments-panel").hidden = curtailments.length === 0;
  show("curtailments", curtailments.map(curtailment));
  byId("meter-panel").hidden = !meter;
  show("meter", meter && siteMeter(meter, Boolean(telemetry?.silent_floors_w)));
  for (const id of ["curtailments-panel", "meter-panel"]) markStale(id, stale);
}
