// The site's page.

import { call, Feed } from "./api.js";
import { showCoherence, strongest } from "./coherence.js";
import { html, show } from "./dom.js";
import { between, count, percent, several, watts } from "./format.js";
import { empty, jobLink, markStale, meter, table, tag, tile, usersText } from "./parts.js";
import { needed, showFeeders, showPower } from "./power.js";

const queueRows = 20;

/** Returns a function that reports whether its arguments differ from those of its last call. */
function changes() {
  /** @type {unknown[]} */
  let last = [];
  return (/** @type {unknown[]} */ ...next) => {
    const differ = next.some((value, i) => value !== last[i]);
    last = next;
    return differ;
  };
}

/** @type {(feed: Feed<pb.GetCoherenceResponse>, running: number) => {value: string, note: string, tone?: import("./parts.js").Tone}} */
function verdict({ value: c, failure }, running) {
  if (!c || failure) return { value: "Unclear", note: failure?.message ?? "coherence has not been measured" };
  if (2 * c.jobs < running) return { value: "Unclear", note: `${count(c.jobs)} of ${several(running, "running job")} have reported` };
  const locked = c.cohorts.find((cohort) => cohort.locked);
  if (locked) {
    const m = strongest(locked);
    const order = locked.order[m - 1];
    const note = `R${m} is ${order.toFixed(2)} in ${several(locked.jobs, "job")}${locked.scattering ? ", being scattered" : ""}`;
    return order < 0.5 ? { value: "Partly in step", tone: "warn", note } : { value: "In step", tone: "bad", note };
  }
  if (c.jobs === 0) return { value: "Quiet", note: "no job is running" };
  const note = `${count(c.rhythmic_jobs)} of ${several(c.jobs, "job")} have a rhythm`;
  if (2 * c.rhythmic_jobs <= c.jobs) return { value: "Unclear", note };
  if (c.cohorts.some((cohort) => cohort.scattering)) return { value: "Scattering", note };
  return { value: "Scattered", tone: "good", note };
}

/** @type {(site: pb.GetSiteResponse, stale: number) => Element[]} */
function powerTiles({ telemetry: t, cap_w, cap_in_force_w: cap }, stale) {
  if (!t) return ["Draw", "Swing over 60 s"].map((title) => tile({ title, value: "–", note: "no telemetry" }));
  const ordered = cap_w === cap ? "" : `; ${watts(cap_w)} is ordered`;
  const swing = t.swing_w / t.swing_bound_w;
  const share = t.swing_bound_w ? `${percent(swing)} of its bound, ${watts(t.swing_bound_w)}` : "not measured yet";
  return [
    tile({
      title: "Draw",
      value: watts(t.draw_w),
      bar: meter(["granted", t.granted_w / cap], ["draw", t.draw_w / cap]),
      note: cap ? `${watts(t.granted_w)} granted of ${watts(cap)}${ordered}` : `no cap is in force${ordered}`,
      tone: cap && t.draw_w > cap ? "bad" : "",
      stale,
    }),
    tile({
      title: "Swing over 60 s",
      value: watts(t.swing_w),
      bar: meter(["draw", t.swing_bound_w && swing]),
      note: t.returning ? "power is returning: no bound applies" : share,
      tone: t.swing_bound_w && swing > 1 && !t.returning ? "bad" : "",
      stale,
    }),
  ];
}

/** @type {(site: pb.GetSiteResponse, stale: number, heardStale: number) => Element[]} */
function countTiles(site, stale, heardStale) {
  const leased = site.telemetry?.nodes;
  return [
    tile({
      title: "Jobs running",
      value: count(site.running_jobs),
      bar: meter(["draw", 1 - site.free_gpus / site.gpus]),
      note: `${count(site.free_gpus)} of ${count(site.gpus)} GPUs free`,
      stale,
    }),
    tile({
      title: "Nodes with a lease",
      value: leased === undefined ? "–" : count(leased),
      bar: meter(["draw", (leased ?? 0) / site.nodes]),
      note: `of ${count(site.nodes)} enrolled`,
      tone: (leased ?? 0) < site.nodes ? "warn" : "",
      stale: heardStale,
    }),
  ];
}

/** @type {(controllers: pb.Controller[], stale: number) => Element} */
function controllersTile(controllers, stale) {
  const unwell = controllers.filter((c) => !c.reachable || c.problem);
  const leader = controllers.find((c) => c.leader);
  const troubles = unwell.map((c) => `c${c.id} ${c.reachable ? `is not serving: ${c.problem}` : "does not answer"}`);
  const tags = controllers.map((c) => tag(`c${c.id}${c.leader ? " leads" : ""}`, unwell.includes(c) ? "bad" : "good"));
  return tile({
    title: "Controllers",
    value: controllers.length ? `${controllers.length - unwell.length} of ${controllers.length}` : "–",
    bar: troubles.length > 0 && html("div", { class: "tags" }, tags),
    note: troubles.join("; ") || html("span", { class: "tags" }, tags),
    tone: controllers.length > 0 && (unwell.length > 0 || !leader) ? "warn" : "",
    stale,
  });
}

/** @type {(jobs: pb.Job[]) => Element} */
const queueTable = (jobs) =>
  table(
    jobs,
    [
      ["Job", jobLink],
      ["User", (job) => usersText(job.user)],
      ["GPUs", (job) => count(job.spec?.gpus ?? 0), "number"],
      ["For", (job) => between(job.submitted), "number"],
      ["Why it waits", (job) => job.reason, "wide"],
    ],
    (job) => job.id,
  );

/** @type {() => import("./main.js").Page} */
export function sitePage() {
  const site = new Feed(0.5, () => call("GetSite", { history_s: needed }));
  const coherence = new Feed(1, () => call("GetCoherence", {}));
  const controllers = new Feed(2, () => call("ListControllers", { probe: true }));
  const queue = new Feed(2, () => call("ListJobs", { states: ["JOB_STATE_QUEUED"], page_size: queueRows }));

  const [powerChanged, coherenceChanged] = [changes(), changes()];

  function draw() {
    const s = site.value;
    if (!s) return;
    const stateAge = site.staleness(s);
    const heardAge = site.staleness(s.telemetry ?? s);
    const coherenceAge = coherence.staleness(coherence.value);
    show(
      "tiles",
      tile({ title: "The fleet is", ...verdict(coherence, s.running_jobs), stale: coherenceAge }),
      powerTiles(s, heardAge),
      countTiles(s, stateAge, heardAge),
      controllersTile(controllers.value?.controllers ?? [], controllers.staleness(controllers.value)),
    );
    const late = Math.floor(site.age);
    if (powerChanged(s, late, innerWidth, innerHeight)) {
      showPower(s, late);
      showFeeders(s.feeders);
    }
    if (coherenceChanged(coherence.value, coherence.failure, innerWidth, innerHeight))
      showCoherence(coherence.value, coherence.failure?.message ?? "");
    const waiting = queue.value?.jobs;
    show("queue", waiting?.length ? queueTable(waiting) : empty(waiting ? "Nothing is waiting" : (queue.failure?.message ?? "")));
    show("queue-note", html("a", { href: "#/jobs?state=queued" }, `${several(s.queued_jobs, "job")} waiting`));

    for (const name of ["power", "swing"]) markStale(`${name}-panel`, heardAge);
    for (const name of ["cohorts", "spectrum", "loops"]) markStale(`${name}-panel`, coherenceAge);
    markStale("feeders-panel", stateAge);
    markStale("queue-panel", queue.staleness(queue.value));
  }
  return { id: "site", title: "Site", main: site, others: [coherence, controllers, queue], draw };
}
