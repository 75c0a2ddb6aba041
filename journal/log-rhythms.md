# Finding rhythms in a recorded log

**The problem.** `splay analyze` thresholded each GPU's readings and fed the result to the agent's estimator. On public logs it gave false periods with exit 0:
52.7 s for a 13.2 s job, because the idle ends set the threshold, and none for a 36 s job, because dips within its compute phase broke that phase up.
With no rhythm, its swing was idle against busy.

**The logs.** 37 public logs, most from github.com/grantwilkins/training_profile, denisa-c/gridpilot and JimZeyuYang/GPU_Power_Benchmark. None is committed.
Thirteen show a clear rhythm of five cycles or more in a plot; those labels are model-labelled. They were also what the new search was developed on, so they are no held-out test.

| | the agent's estimator (36032d4) | a search over the whole log |
|---|---|---|
| refused as saved | 14 | 2, which are a program's prose |
| of the thirteen: right, wrong, refused | 8, 2, 3 | 13, 0, 0 |

**Chosen: a search.** The agent must predict from the past alone, and may set limits to see edges. A log can be read whole, so the two share only `rhythm.Model`.
The search trims the idle ends, tries four thresholds and a ladder of debounce times, and keeps the two-level rhythm that explains the most variance.
That one measure prefers a 2 s cycle with a pause every fifth to the 11.5 s pattern, and a 36 s cycle to its ripple.

A spectrum or an autocorrelation was not tried. Neither gives the edges that the cohorts need, and these logs have as few as five cycles.

**What went wrong on the way.**

- Four cycles alike to 15% were taken as proof. Random bursts gave that in 7 of 400 logs. Asking fewer cycles to be closer (0.7% of a period for each cycle) gave 0 of 400.
- A second period was first sought only with the winning threshold, and a job that went from 40 s to 80 s showed only the 80.
- Trimming to the first high reading hid the first rise, and with it one cycle of four.

**What it costs.** A log of three pulses now reads "none", where the estimator gave the right 16 s. Of two nested rhythms, such as 0.7 s steps with a checkpoint at uneven counts, only the stronger is named.
