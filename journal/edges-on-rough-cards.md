# How much better edges can gain on rough cards

**The problem.** On generated sites with rough cards, jobs had no known rhythm for 16% of their time, and a wrong one for more. The guess was that this held much of the missing goodput. It did not. All figures are simulated.

**The measures.** "Sites" are 37 generated sites with rough cards, and the figure is the part of the gain from a static cap to the roofline, with a surge rating and without. Reruns after changes that should be neutral
differ by about one point. "Kinds" are 800 generated jobs, each alone for 240 s; the tests keep a smaller set of them.

## The bound

Giving every estimator the true edges, through the hook, bounds what any estimator can gain.

| | with a rating | without |
|---|---|---|
| before | 81.6% | 39.4% |
| after the changes below | 81.2% | 40.2% |
| true edges | 84.7% | 45.6% |

Of the 31 W that a card's limit stood over its exchange, on average, 28 W were held while the rhythm was known: rests too short to be worth two writes, margins, and slack.
The sites that true edges help most have jobs whose limit is about as low as their exchange's draw, so no sensor shows their edges.

The changes were kept because they mend wrong answers, which the planner and the dashboard take as true. On 72 generated sites of all sorts, goodput moved by +0.00004.

## What was wrong

| seen | cause | cure | gain by itself |
|---|---|---|---|
| A job of 0.6 s was known as one of 13 s, for good. | One long quiet made its exchanges count as dips. Its compute phase then seemed so long that real ones passed for bursts, and the merged quiet was long again. | What is a dip is decided from the stretches as they were seen, less the time between samples. A blurred phase is judged by the usual length. | Jobs with exchanges under 0.25 s: rightly known for 79% of the time, then 90%. |
| Slow jobs were never known. | Just after an exchange its level scored best, and just after a low micro-batch that one did. Each switch forgot everything. | A level needs 1.3 times the score to take over, and 1.5 if it is higher, also before the rhythm is known. | Jobs over 10 s: 89%, then 97%. 2 and 3 times gave no more. |
| With short jobs known, one site fell from 0.892 to 0.869. | Ballast that stands in for a late start hid a low first micro-batch. The exchange was learned as twice its length, and limits came down in the middle of computing. | Under ballast, a start that seems a little late counts as late by one deviation. | That site went back to 0.891. |
| Probes under the exchange's draw taught false lengths. | Noise crossed the threshold. | A phase that is off by over 35%, under such a limit, is ignored. | The error in the curve's slope fell from 0.258 to 0.250. Sites: within noise. |
| The mean draw was 11 W too high under a high limit. | Draws within 11% of the limit were left out of the histogram. | Only those within noise of it are, on one node. In gangs that cost the slowest twin 0.005, since another node's limit passed for the job's own draw. | Under 10 W. The time with no exchange found fell from 2.1% to 0.4%. Sites: within noise. |
| Starts taken from the flag were 24 ms late. | A flag could count as clean, yet need two readings to be believed. | One reading of a clean flag is enough. | The bias went. |

The root of the third is that the ballast is set by the mean draw of a phase's first 0.3 s. Setting it by the lowest instead took that site to 0.892 by itself, and 0.894 with the cure above. It covers less of a stall, which was not measured.

## What gained nothing

| tried | sites | kinds |
|---|---|---|
| Ignoring a compute phase that is a multiple of the usual one, where exchanges can fall between readings | 80.5 and 41.2%, against 80.8 and 40.2% | no change |
| A resting limit 5 deviations over the exchange, for 7 | 80.8 and 40.3%, against 80.5 and 41.2% | |
| Letting a gang act one phase sooner | 80.7 and 39.7%, against the same | |
| Dropping a task's first, idle readings | | no change |
| Using the learned exchange to tell dips before the rhythm is known | | 91.4% known, against 91.7% |

## The start that seemed 241 ms late

A job whose first micro-batch draws less than its exchange was forecast to start 241 ms late, with 49 ms claimed. Of that, −50 ms was a sensor lag configured too long, which cancels against the learned delay of a write.
The rest was that micro-batch, which the resting limit does not slow. Raising the limit for it would only hold watts, so a start is defined as the moment at which the job wants more than its exchange draws. By that, the bias is 4 ms.

## One stall is no checkpoint

A job's first long pause is reported at once, so that a sweep can be put in shifts before its second. A stall looked the same: after one of 15 s, a sweep of 96 jobs was delayed by 10 s each, and showed as in step for minutes.
A stall catches jobs at their own times and releases them together, whereas checkpoints end at least as far apart as they begin. The planner compares the two spreads, and shows no cohort for a lone pause.
`storage-stall` went from 0.9126 to 0.9190 at the same swing and 3.6% ballast; `first-checkpoint` and `slow-sweep` did not change. A stall of jobs that are already in step still passes for a checkpoint.
