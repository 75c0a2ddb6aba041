// One job's page.

import { call, Failure, Feed } from "./api.js";
import { html, show } from "./dom.js";
import { between, billed, count, moment, percent, seconds, several, span, stateOf, watts } from "./format.js";
import { duration, stateTag } from "./jobs.js";
import { ownersParts } from "./owner.js";
import { empty, markStale, meter, nodeLink, table, tag, tile, usersText } from "./parts.js";
import { Plot } from "./plot.js";

const mostRanks = 256;
const shown = 45;

/** @type {(rhythm: pb.Rhythm | undefined, age: number) => void} */
function showPhases(rhythm, age) {
  if (!rhythm) return show("phases", empty("Only a running job reports its phases"));
  const { computing, step_s, age_s } = rhythm;
  const plot = new Plot("phases", 5.5);
  const x = plot.past(shown);
  const [high, low] = [plot.top + plot.rem, plot.bottom - plot.rem];
  /** @type {[number, number][]} */
  const points = [];
  computing.forEach((computes, i) => {
    const time = (i - computing.length) * step_s - age_s - age;
    if (time >= -shown) points.push([x(time), computes ? high : low], [x(time + step_s), computes ? high : low]);
  });
  plot.trace("draw", points, { filled: true });
  plot.add("text", { class: "end", x: plot.left - plot.rem / 2, y: high }, "compute");
  plot.add("text", { class: "end", x: plot.left - plot.rem / 2, y: low }, "exchange");
  plot.show(`It has lately computed for ${percent(computing.filter(Boolean).length / computing.length || 0)} of the time.`);
}

/** @type {(r: pb.Rhythm) => Omit<Parameters<typeof tile>[0], "title">} */
function speedOf({ speed, level, stalled_s }) {
  const limit = `under a limit of ${percent(level)} of peak power`;
  if (stalled_s > 0) return { value: "Stalled", note: `for ${seconds(stalled_s)}, ${limit}`, tone: "warn" };
  if (!speed) return { value: "–", note: `not known, ${limit}` };
  return { value: percent(speed), bar: meter(["draw", speed]), note: `of full speed (an estimate), ${limit}` };
}

/** @type {(lost: pb.Slowdown) => {value: string, note: string}} */
function lossOf({ least_s: least, most_s: most, caps_s }) {
  const cause = caps_s >= 0.5 ? "held back under the caps" : "held back, but not by a cap";
  if (least === undefined || most === undefined) return { value: "not measured", note: cause };
  return { value: `${span(Math.floor(least))} to ${span(Math.ceil(most))}`, note: `an estimate; ${cause}` };
}

/** @type {(answer: pb.GetJobResponse, stale: number) => Element[]} */
function rhythmTiles({ rhythm: r, offset }, stale) {
  if (!r) return [];
  const compute = r.period_s * r.duty;
  const ballast = r.ballast_w >= 1 ? `, beside ${watts(r.ballast_w)} of ballast (the split is an estimate)` : "";
  return [
    tile({
      title: "Period",
      value: r.known ? seconds(r.period_s) : "–",
      bar: meter(["draw", r.duty]),
      note: r.known ? `compute ${seconds(compute)}, exchange ${seconds(r.period_s - compute)}` : "no steady rhythm",
      stale,
    }),
    tile({ title: "Draw", value: watts(r.draw_w), note: `swings by ${watts(r.swing_w)}${ballast}`, stale }),
    tile({ title: "Speed", ...speedOf(r), stale }),
    tile({ title: "Delayed to scatter", value: seconds(offset?.total_s ?? 0), note: `in ${several(offset?.seq ?? 0, "order")}`, stale }),
  ];
}

/** @type {(job: pb.Job, attempts: pb.Attempts | undefined) => void} */
function showAttempts(job, attempts) {
  const latest = attempts?.latest ?? [];
  const panel = /** @type {HTMLElement} */ (document.getElementById("attempts-panel"));
  panel.hidden = latest.length < (stateOf(job) === "queued" ? 1 : 2);
  if (!attempts || panel.hidden) return;
  const earlier = attempts.omitted > 0 ? `, with ${several(attempts.omitted, "earlier one")}` : "";
  show(
    "attempts",
    table(latest, [
      ["Attempt", (a) => a.number, "labelled"],
      ["Began", (a) => a.began && moment(Date.parse(a.began)), "labelled"],
      ["Worked", (a) => between(a.began, a.stopped), "labelled"],
      ["Until next", (a) => (a.downtime_s === undefined ? "" : seconds(a.downtime_s)), "labelled"],
      ["Cause", (a) => a.reason || (a.ended ? "done" : "running"), "wide"],
    ]),
    latest.length > 1 && empty(`${seconds(attempts.downtime_s)} between attempts in all${earlier}`),
  );
}

/** @type {(id: string) => import("./main.js").Page} */
export function jobPage(id) {
  const feed = new Feed(0.5, async () => {
    if (!/^[1-9]\d{0,17}$/.test(id)) throw new Failure("invalid_argument", `“${id.slice(0, 40)}” is not a job's number`);
    return call("GetJob", { id });
  });
  const owners = ownersParts(id, feed);

  function draw() {
    const answer = feed.value;
    if (!answer?.job) return;
    const { job, rhythm, events, placement } = answer;
    const stale = feed.staleness(answer);
    const heardAge = Math.max(stale, feed.staleness(rhythm));
    const whose = job.spec?.project ? `${job.user} in ${job.spec.project}` : job.user;
    const unhindered = stateOf(job) === "running" && rhythm !== undefined && heardAge === 0;
    show(
      "job-head",
      html("h2", {}, `Job ${job.id}`, usersText(job.spec?.name), stateTag(job)),
      html("p", { id: "why", class: "why" }, job.reason || (unhindered ? "nothing holds it back" : "")),
    );
    show(
      "job-tiles",
      tile({
        title: "GPUs",
        value: count(job.spec?.gpus ?? 0),
        note: html("span", {}, "for ", usersText(whose), job.nodes > 0 && `, on ${several(job.nodes, "node")}`),
        stale,
      }),
      tile({
        title: stateOf(job) === "queued" ? "Waiting for" : "Running time",
        value: duration(job) || "–",
        note: `${billed(job)} used${job.unmeasured_gpu_s > 0 ? `, and ${seconds(job.unmeasured_gpu_s)} of GPU time not measured` : ""}`,
        stale,
      }),
      job.slowdown && job.slowdown.total_s >= 0.5 && tile({ title: "Time lost", ...lossOf(job.slowdown), stale }),
      rhythmTiles(answer, heardAge),
    );
    showPhases(rhythm, feed.age);
    markStale("phases-panel", heardAge);
    for (const part of ["job-head", "attempts-panel", "events-panel", "placement-panel"]) markStale(part, stale);
    owners.draw();
    showAttempts(job, answer.attempts);
    show(
      "events",
      table(events, [
        ["When", (e) => e.at && moment(Date.parse(e.at))],
        ["What", (e) => e.text, "wide"],
      ]),
    );
    show(
      "placement",
      placement.length === 0
        ? empty("It has no nodes")
        : table(placement.slice(0, mostRanks), [
            ["Rank", (p) => p.rank],
            ["Node", (p) => nodeLink(p.node_name)],
            ["GPUs", (p) => html("span", {}, `${p.gpus.join(" ")} `, p.ended && tag("ended")), "wide"],
          ]),
      placement.length > mostRanks && empty(`and ${several(placement.length - mostRanks, "more node")}`),
    );
  }
  return { id: "job", section: "#/jobs", title: `Job ${id}`, main: feed, others: owners.feeds, draw };
}
