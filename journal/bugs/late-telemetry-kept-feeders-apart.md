# Late telemetry said that the feeders were still apart

**Found by** an independent tester (a model), on real processes, who also traced it. The figures below are simulated.

**How it showed.** Like jobs on two feeders stalled for 5 s and resumed in step, while telemetry was 12 s late. The site swung by 4.1 U.

**Cause.** The leader tells the feeders how much of their wobbles cancels, and each widens its window by that. The figure came from telemetry of any age, so it still held once the stall's alarm had faded.

**Fix.** When the latest telemetry is over 4 s old, the leader says that nothing cancels. Twenty such sites, with lags of 9 and 12 s, now swing by at most 2.7 U, where 17 swung by 3 U or more. Ten sites each at 3.8 and 5 s hold too.

**Cost.** With telemetry 6 s late, a healthy site of ten feeders burns 2.8% of its energy where it burnt none, and its goodput is 0.992 where it was 0.999. Nothing changes while telemetry is on time or 1.5 s late.

**Test.** `TestFeedersThatResumeInStepKeepTheSwingUnderLateTelemetry` in `internal/lab/sim`.
