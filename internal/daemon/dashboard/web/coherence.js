// How far the jobs are in step: cohorts, the spectrum and the loops.

import { html, show, svg } from "./dom.js";
import { percent, seconds, several, watts } from "./format.js";
import { empty, tag } from "./parts.js";
import { logarithmic, Plot } from "./plot.js";

/** An order parameter this many times its chance level stands out. */
const beyondChance = 2.5;
/** The harmonics above this one carry little of a job's swing. */
const weighty = 8;

/** The harmonic whose order parameter is highest, counted from 1. @type {(cohort: pb.Cohort) => number} */
export const strongest = ({ order }) => order.findIndex((r) => r >= 0.98 * Math.max(...order)) + 1;

/** The point at a phase, clockwise from the top. @type {(phase: number, radius: number) => string} */
const polar = (phase, radius) =>
  `${(radius * Math.sin(2 * Math.PI * phase)).toFixed(1)} ${(-radius * Math.cos(2 * Math.PI * phase)).toFixed(1)}`;

/** A spoke for each phase. An even spread reaches the dashed ring. @type {(cohort: pb.Cohort) => Element} */
function wheel(cohort) {
  const [hub, rim] = [22, 49];
  const bins = cohort.wheel.length;
  const even = 1 / Math.min(bins, cohort.jobs);
  /** @type {(part: number) => number} */
  const reach = (part) => hub + (rim - hub) * Math.min(1, 0.5 * (part / even) ** 0.4);
  const spokes = cohort.wheel.map((part, i) => {
    const [from, to] = [(i + 0.08) / bins, (i + 0.92) / bins];
    return part > 0 ? `M${polar(from, hub)}L${polar(from, reach(part))}L${polar(to, reach(part))}L${polar(to, hub)}Z` : "";
  });
  const m = strongest(cohort);
  const order = cohort.order[m - 1].toFixed(2);
  return svg(
    "svg",
    { class: "wheel", role: "img", "aria-label": `Phase wheel. R${m} is highest, at ${order}.` },
    svg(
      "svg",
      { viewBox: "-50 -50 100 100" },
      svg("circle", { class: "track", r: (hub + rim) / 2, "stroke-width": rim - hub }),
      svg("path", { class: "spokes", d: spokes.join("") }),
      svg("circle", { class: "chance", r: reach(even) }),
    ),
    svg("text", { class: "middle figure", x: "50%", y: "50%", dy: "-0.4em" }, order),
    svg("text", { class: "middle", x: "50%", y: "50%", dy: "0.7em" }, `R${m}`),
  );
}

/** Bars on a square-root scale, on which a large cohort's chance level still shows. @type {(cohort: pb.Cohort) => Element} */
function harmonics({ order, chance }) {
  const width = 100 / order.length;
  const tall = 80;
  /** @type {(r: number) => string} */
  const y = (r) => `${tall * (1 - Math.sqrt(r))}%`;
  return svg(
    "svg",
    {
      class: "harmonics",
      role: "img",
      "aria-label": `R1 to R16: ${order.map((r) => r.toFixed(2)).join(", ")}. Chance is ${chance.toFixed(2)}.`,
    },
    order.flatMap((r, i) => {
      const column = { x: `${(i + 0.12) * width}%`, width: `${0.76 * width}%`, rx: 1.5 };
      return [
        svg("rect", { ...column, class: "track", height: `${tall}%` }),
        svg("rect", { ...column, class: r > beyondChance * chance ? "high" : "low", y: y(r), height: `${tall * Math.sqrt(r)}%` }),
        (i === 0 || i % 4 === 3) && svg("text", { class: "middle", x: `${(i + 0.5) * width}%`, y: "92%" }, i ? i + 1 : "R1"),
      ];
    }),
    svg("line", { class: "chance", x2: "100%", y1: y(chance), y2: y(chance) }),
  );
}

/** @type {(cohort: pb.Cohort) => Element} */
function card(cohort) {
  let state = tag("not locked", "good");
  if (cohort.locked) state = tag(cohort.scattering ? "locked, scattering" : "locked", "bad");
  else if (cohort.scattering) state = tag("scattering", "warn");
  const cycles = cohort.cycles > 1 ? ` in ${cohort.cycles} cycles` : "";
  return html(
    "article",
    { class: cohort.locked ? "cohort locked" : "cohort" },
    wheel(cohort),
    html("h3", {}, `${seconds(cohort.period_s)}${cycles} · ${several(cohort.jobs, "job")}`, state),
    html("p", {}, `ripple ${watts(cohort.ripple_w)}, of ${watts(cohort.swing_w)} if locked`),
    harmonics(cohort),
  );
}

/** @type {(c: pb.GetCoherenceResponse) => void} */
function showCohorts(c) {
  const shared = c.cohorts.filter((cohort) => cohort.jobs > 1); // one job is always in step with itself
  shared.sort((a, b) => Number(b.locked) - Number(a.locked));
  show("cohorts-note", "phases, and harmonics against chance (dashed)", shared.length > 2 && ` · the ${shared.length} that swing most`);
  show("cohorts", shared.length ? shared.map(card) : empty("No two jobs share a rhythm"));
}

/** @type {(spectrum?: pb.Spectrum) => void} */
function showSpectrum(spectrum) {
  if (!spectrum?.amplitude_w.length) return show("spectrum", empty("Gathering enough draw for a spectrum"));
  const { step_hz, amplitude_w, chance_w, lines } = spectrum;
  const plot = new Plot("spectrum");
  const [shortest, longest] = [1 / (step_hz * amplitude_w.length), Math.min(30, 1 / step_hz)];
  const x = logarithmic(shortest, longest, plot.left, plot.right);
  const y = plot.vertical(1.2 * Math.max(...amplitude_w, ...chance_w), watts);
  plot.horizontal(
    x,
    [0.25, 0.5, 1, 2, 4, 8, 16].filter((t) => t >= shortest && t <= longest),
    (t) => `${t} s`,
  );
  /** @type {(values: number[]) => [number, number][]} */
  const points = (values) =>
    values.flatMap((value, i) => ((i + 1) * step_hz * longest < 1 ? [] : [[x(1 / ((i + 1) * step_hz)), y(value)]]));
  plot.trace("chance", points(chance_w));
  plot.trace("draw", points(amplitude_w), { filled: true });
  const peak = lines.find((line) => line.period_s <= longest);
  const label = peak ? `${watts(peak.amplitude_w)} at ${seconds(peak.period_s)}` : "no peak";
  if (peak) {
    const at = { x: Math.min(x(peak.period_s), plot.right - 3 * plot.rem), y: Math.max(plot.top, y(peak.amplitude_w) - 0.8 * plot.rem) };
    plot.add("text", { ...at, class: "middle halo figure" }, label);
  }
  plot.show(`The spectrum of the site's draw: ${label}.`);
}

/** @type {(loop: pb.Loop) => [string, import("./parts.js").Tone]} */
function standing({ backed_off, corrected, lag_s, attractive_s }) {
  if (backed_off) return ["backed off", "warn"];
  if (corrected > 0.5) return [`corrected in ${percent(corrected)} of jobs`, "good"];
  const passed = attractive_s.findIndex((lag) => lag > 0 && lag_s >= lag);
  if (passed < 0) return ["attracts none", "good"];
  return [`may attract from R${passed + 1}`, passed < weighty ? "warn" : "good"];
}

/** @type {(loops: pb.Loop[]) => void} */
function showLoops(loops) {
  if (loops.length === 0) return show("loops", empty("No loop has been timed yet"));
  const plot = new Plot("loops", 10.5);
  const [least, most] = [0.01, 10];
  const scale = logarithmic(least, most, plot.left, plot.right);
  /** @type {(lag: number) => number} */
  const x = (lag) => scale(Math.max(least, Math.min(most, lag)));
  plot.horizontal(x, [0.01, 0.1, 1, 10], seconds);
  const { rem } = plot;
  const top = plot.top + rem / 2;
  loops.forEach((loop, i) => {
    const y = top + ((i + 0.5) * (plot.bottom - top)) / loops.length;
    const [words, tone] = standing(loop);
    plot.add("text", { class: "figure", x: 0, y: y - rem }, `${loop.name} · ${seconds(loop.lag_s)}`);
    plot.add("text", { x: 0, y }, loop.lag_source);
    plot.add("text", { class: tone, x: 0, y: y + rem }, words);
    plot.add("path", { class: `lag ${tone}`, d: `M${plot.left} ${y}H${x(loop.lag_s)}` });
    loop.attractive_s.forEach((lag, m) => {
      if (lag === 0) return;
      plot.add("path", { class: "tick", d: `M${x(lag)} ${y - 0.6 * rem}v${1.2 * rem}` }, svg("title", {}, `R${m + 1} at ${seconds(lag)}`));
      if (i === 0 && [1, 2, 4, 16].includes(m + 1)) plot.add("text", { class: "middle halo", x: x(lag), y: y - 1.2 * rem }, `R${m + 1}`);
    });
    plot.add("circle", { class: `dot ${tone}`, cx: x(loop.lag_s), cy: y, r: 0.35 * rem });
  });
  plot.show(
    loops
      .map((l) => `${l.name} lags ${seconds(l.lag_s)} (${l.lag_source}), ${standing(l)[0]}; R1 attracts at ${seconds(l.attractive_s[0])}.`)
      .join(" "),
  );
}

/** @type {(c: pb.GetCoherenceResponse | undefined, why: string) => void} */
export function showCoherence(c, why) {
  if (!c) {
    for (const id of ["cohorts", "spectrum", "loops"]) show(id, empty(why));
    return;
  }
  showCohorts(c);
  showSpectrum(c.spectrum);
  showLoops(c.loops);
}
