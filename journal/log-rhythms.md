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

## Which nodes are one job?

**The problem.** Each log's rows counted as separate jobs. Ten independent jobs of eight nodes were called in step, with U too low by √8.

A tight lock and one large job give the same logs, so no rule is always right. The table gives the verdicts of "in step" in 20 made-up sites each, with 4% sensor noise and clocks up to 40 ms apart.
The rules were tuned on these same sites.

| site | truth | each row a job | rows joined |
|---|---|---|---|
| 10 jobs of 8 nodes, periods of their own | independent | 20 | 0 |
| 2 jobs of 16 nodes | independent | 20 | 0 |
| 10 jobs of 8 nodes, one period, 2% jitter | independent | 17 | 0 |
| the same with no jitter | independent | 12 | 3 |
| 4 such jobs | independent | 10 | 5 |
| 40 single nodes, scattered | independent | 0 | 0 |
| 24 single nodes, phases spread by 1 to 10% | locked | 20 | 20 |
| 10 jobs of 4 nodes, spread by 5% | locked | 20 | 20 |
| 12 jobs of 4 nodes, spread by 10% | locked | 20 | 17 |

With periods of their own, U came to 0.97 to 1.00 of the truth, where it had been 0.35. With one period and jitter it came to 0.75 to 1.26.

- Joining every pair that starts together was ruled out on paper. It would turn a lock into a few large jobs and report nothing. Hence the two exceptions: rows that bunch no more than chance, and a site that is mostly at one phase.
- Comparing a row only with the first of each family split a job whose lag to that one was just at the limit. A row now joins the row that it starts nearest to. That compares all pairs: 1,000 logs take 3.3 s where they took 0.9.
- A limit on each cycle's lag alone joined jobs that drift slowly, and U ranged from 0.62 to 1.48. A limit on the drift of the lag's mean, with a limit on a job's width, gave the figures above.
- Asking nine tenths of a family to be at one phase before calling it a lock removed no false alarm, and missed 3 more locks.

## The rules in full

The manual gives only what a reader needs in order to act. These are the rules of 0.6.0 with their special cases.

- The logs are added up over the time in which more than half of the GPUs, or seven jobs with a rhythm, have readings. A GPU that has none then counts at its mean draw, and a note says for how long.
- A card is known by the label `UUID`, or by `gpu` with `Hostname` or `instance`. Its series are joined, so a new pod or a MIG instance does not count it twice. Name another exporter's metric with `--column`. Prefer `DCGM_FI_DEV_POWER_USAGE_INSTANT` if you export it, since the usual metric is a mean over a second on many GPUs.
- In Grafana, open the panel's Inspect and Data, choose "Series joined by time", and download the CSV. The values may be formatted, as in `650 W` and `1.02 kW`, or not. A legend must be the series' labels, or else name the GPU and its host, as `{{Hostname}} - GPU {{gpu}}` does. If legends repeat, the second of each is taken for a second node's.
- splay also reads `nvidia-smi dmon`, `dcgmi dmon` and CSV files from your own scripts or a spreadsheet, in UTF-8 or UTF-16. Unreadable rows are skipped and counted, and so is a last row with no end of line, which may have been cut short. A log is refused if its first row is unreadable, or more than one row for every hundred readings.
- One file may hold several nodes, with a `hostname` column or joined with `cat`. If their rows are mixed, it needs that column. A log is refused if one host's times go back and overlap, if another column such as `server` seems to tell mixed rows apart, or if a `node_id` column may number the GPUs of one machine.
- A node's log may be in several files, as after a rotation: a file that has the same GPUs as another, and begins within a minute after that one ends, is taken to continue it. If several do, it is the one whose name is most alike. Files that overlap by over a second, or hold less than a second, are joined if a `uuid` column shows the same cards, and a file that lies within another of the same uuids is left out.
- Without uuids, a file that begins shortly before another ends may be of the same node or of another, and so may `gpu1.csv` beside `gpu1.csv.1`. So may two files whose readings, or whose rhythms and draws, agree as two loggers' on one node do. The command refuses to guess. Name one node's files with `--node gpu1='gpu1.csv*'`, and give `--separate` if every other file is a node of its own.
- It tells GPUs apart by `index`, `gpu`, `uuid`, `pci.bus_id` or `serial`, and by `hostname`. A column for each GPU works too. With none of these, it takes a node's rows that come in bursts to be its GPUs in turn, and says so.
