// The curtailments that hold or are to come.

import { html } from "./dom.js";
import { several, span, watts } from "./format.js";
import { staleLabel, table, usersText } from "./parts.js";

/** @type {(c: pb.Curtailment) => boolean} */
const troubled = (c) => c.short_w > 0 || (c.state === "CURTAILMENT_STATE_HOLDING" && !c.met);

/** @type {(c: pb.Curtailment) => string} */
function progress(c) {
  if (c.state === "CURTAILMENT_STATE_RISING") return "ended, and rising on its ramp";
  const coming = `${c.state === "CURTAILMENT_STATE_FALLING" ? "falling, " : ""}due in ${span(c.in_s)}`;
  const holding = c.met ? "met" : "not yet known to be met";
  return [
    c.state === "CURTAILMENT_STATE_HOLDING" ? holding : coming,
    c.state === "CURTAILMENT_STATE_HOLDING" && c.untested_w > 0 && `${watts(c.untested_w)} of resting accelerators untested`,
    c.shed_jobs > 0 && `${several(c.shed_jobs, "preemptible job")} to stop`,
    c.protected_cut_w > 0 && `takes ${watts(c.protected_cut_w)} from protected jobs`,
    c.short_w > 0 && `up to ${watts(c.short_w)} cannot be shed`,
  ]
    .filter(Boolean)
    .join("; ");
}

/** @type {(date: string | undefined, otherwise: string) => string} */
const local = (date, otherwise) => (date ? new Date(date).toLocaleString([], { dateStyle: "medium", timeStyle: "medium" }) : otherwise);

/** @type {(site: pb.GetSiteResponse, stale: number) => Element | false} */
export const curtailmentsPanel = ({ curtailments }, stale) =>
  curtailments.length > 0 &&
  html(
    "section",
    { id: "curtailments", class: curtailments.some(troubled) ? "panel stacks warn" : "panel stacks", "data-stale": staleLabel(stale) },
    html("h2", {}, "Curtailments"),
    table(
      curtailments,
      [
        ["Of", (c) => usersText(c.limit || (c.feeder === undefined ? "site" : `feeder ${c.feeder}`))],
        ["To", (c) => watts(c.cap_w), "number labelled"],
        ["By", (c) => local(c.by, "now"), "labelled"],
        ["Until", (c) => local(c.until, c.by ? "somebody ends it" : "the cap is raised"), "labelled"],
        ["State", progress, "wide"],
        ["Reason", (c) => usersText(c.by ? c.reason : "the cap is under the floors")],
      ],
      (c) => `${c.id}/${c.feeder}/${c.limit}`,
    ),
  );
