# The end of a long veil passes 3 U (new with 5d75c628)

An independent tester (a model) found it, and its report follows. [The fix](#the-fix) comes after that. Figures are simulated unless it says otherwise.

Promise 4. Trigger, with no fault: a sweep ends, and a cool job (88 accelerators, 800/700 W) takes every idle accelerator, beside one small gentle job. Some minutes later the ballast has ebbed to the job's own draw.

Seen on 58a96282: 2 of 6 seeds, 3.42 and 4.01 U; `splay sim` and the referee both fail them. 35a30e8c: 0 of 6 in those minutes (1.3-1.5 U; its bug was at the job's start, which settle_s leaves out).

Trace, seed 1: 92 kW at 518 s, 83 at 520, **105 at 521**, 74.5 at 522. The jobs' own highest is 86.4, so the spike is ballast.

Cause (from the trace and the code; not confirmed by a patch): `unveil` (agent/veil.go) ends the held least draws at once (held.go, `case !c.idle`), and the job then takes a fill while its need is unknown and `claimVeiled` lets that rise to the peak in a second. The fill is a part of that need, far over the 800 W that it draws.

A mend to try: for a job that shows only because the ballast came down to it, bound the need and the fill by the last held least draw (`t.beneath` is still the level at its start) until it has shown a cycle.



Also, on real processes (`splay bench`, a like site): after 96 s this job's bill was 7.3 Wh of about 1.8 kWh, and `describe` gave "Power: 2.4 kW" for about 68 kW. The gap is by design, but it can last 7 minutes, and the table under "Bills" in docs/reference/jobs.md lacks it.

A second run: at its end the job had 7.3 Wh (1.85 kWh with no ballast), with 2.55 of 2.57 GPU-hours rightly stated as not measured.

## The fix

The tester's cause was right. Until a job that started on held ballast has shown an exchange, its need now stays just over the most that it has drawn, and rises only while it uses its limit (`followUnveiled`).

By itself that took seed 1 from 3.42 to 2.21 U, and four seeds gave at most 2.3 U. Goodput (0.9999), ballast (14.4%) and the slowest job (0.93) are the same. [A slower ebb](ballast-beside-a-faint-job.md#the-fix) came with it, and on some seeds the veil now outlasts the run, so `TestBallastThatEbbsToAJobsDrawKeepsTheSwing` fails only without both. The gap in the job's bill is not mended, and the slower ebb makes it longer.

**On the large sites.** With this fix and the six that came with it, `halvard` is the same (0.9781, 0.57 U, no ballast, slowest job 0.95). `rough` keeps its 0.9438, no ballast and 0.79, and swings by 1.10 U where it swung by 1.15. So they were not run for each.
