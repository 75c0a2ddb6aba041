# Admission goes by what jobs draw

**Problem.** The least level counted every card at half of peak, all at once. On a simulated mixed site at a nameplate of 1.6 times the cap, 136 jobs waited for ever and the goodput was 0.531. With the check off it was 0.765.

| what a job needs | goodput, two seeds | jobs left waiting | slowest job | swing |
|---|---|---|---|---|
| The stated level | 0.531 | 136 | | |
| No more than it can use, and under a rating its mean limit | 0.746 | 11 to 15 | 0.73 | 1.3 U |
| **The same, with a light job at its draw and not at its limit** | 0.766 | 0 | 0.71 | 1.2 U |

No run burnt ballast.

**Rejected on paper.** Half of each job's own draw would have fitted too, but it is a weaker promise than half of peak. Counting duty cycles with no rating holds only on average, and fails for a few large jobs or for a lock. Under a rating each node's own bucket averages its own cycle, so the needs add up whatever the phases are. A test runs such jobs in step.

**What is stored** is the measurement, on each node of the job, and not the watts. So a new level or rating counts in the same entry of the log that orders it, and a new leader has nothing to learn. Nothing is stored while no cap could hold a job back. Only a gang's first node reports, so the other nodes' meters must agree with it.

**A draw that grows.** Somebody must then be under the level unless a job is killed, and splay stops no job that has not agreed to that. Slowing all alike takes from jobs that the old rule protected. Holding the grown job down punishes it for loading its data. So the jobs that fitted only by a measurement are marked as they start, and the newest go last in line for watts. A priority does that better than a ceiling, since they still get what the others leave. In the test the grown job computes at over 1,000 W with this, and at 889 W without.

**Left cautious.** Admission takes no credit for what a node's meter shows of its base. A job is accepted only if it fits beside all the whole floors.

## The rules in detail, as of 0.6.0

A new job counts at the least level on all of its accelerators at once. It counts as measured after 30 s if it has a steady cycle, and otherwise after two minutes. It then needs no higher limit than it can use. Under a surge rating it needs only its mean draw at that limit, as far as the rating carries its compute phases.

A job's draw may grow, as when it has been loading data for minutes. It counts at the higher figure within a few seconds. If its node has only lost sight of its draw or its cycle, as when the agent restarts, the last measurement stands for 30 s and four cycles. If the node's sensors have failed, the jobs that started on its watts give way meanwhile. Only a `--preemptible` job starts on what measured jobs leave, and Slurm's and Kueue's jobs do not. If the jobs come to need more than a cap has, those that fitted only because of a measurement are queued again, the lowest power priority first and then the newest. After a cut they give way instead. They then run near their floors until there is room, and `splay jobs` says so. If a job grew during the cut, they are queued again 30 s after the cap would have had room but for that.
