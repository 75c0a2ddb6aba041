# Restarted agents took a stall for their jobs' usual draw

**Found by** a developer (a model), in simulation. All figures are simulated.

**How it showed.** 80 jobs stalled for 50 s, and all their agents restarted 10 s into that. Nothing was burnt for them afterwards, and the draw rose by 8.9 U as they resumed. On other sites the band then held the jobs at about half speed.

**Cause.** A stalled job shows a new agent one level. The agent learnt that as the job's need, and claimed no swing and no pause.

**Fix.** Each agent leaves the next what its tasks have shown: the highest draw, the rest, the swing and the duty. They go in `meters.json`, with the counts. The new agent claims those, and learns nothing of a task's rhythm while the task has only rested.

**What failed.** Handing the figures over was not enough, and left 5.2 to 13.7 U on six sites. The new estimator still learnt the rest and the ballast, so the claims said that a fill would burn almost nothing.

**Cost.** The stall is now filled, as it is with no restart. Each cell is goodput, swing, ballast and the slowest job.

| site | before | after |
|---|---|---|
| The test's | 0.717, 8.9 U, 0.7%, 0.59 | 0.861, 2.3 U, 8.8%, 0.65 |
| Gentle jobs | 0.849, 8.5 U, 1.3%, 0.64 | 0.863, 2.1 U, 3.1%, 0.64 |
| A tight cap | 0.554, 2.1 U, 0.3%, 0.49 | 0.838, 2.4 U, 6.6%, 0.62 |
| Jobs of one accelerator | 0.472, 2.2 U, 1.9%, 0.47 | 0.855, 2.3 U, 9.4%, 0.63 |
| A budget of 50 kW | 0.565, 226 kW, 3.5%, 0.51 | 0.855, 39 kW, 10.2%, 0.64 |
| A restart with no stall | 0.999, 2.3 U, 0.02%, 0.94 | 0.997, 2.0 U, 0.08%, 0.94 |

The draw still dips while the agents are down, as it does in any outage. An agent of 18f9e967 leaves no such figures.

**Test.** `TestRestartedAgentsFillAStallThatBeganBeforeThem` in `internal/lab/sim`, which was seen to fail without the fix.
