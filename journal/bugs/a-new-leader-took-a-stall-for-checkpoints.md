# Open: a new leader takes a past stall for checkpoints

**Who found it.** An independent tester (a model), on real processes, in three runs of three with an election and in neither of two without.

**How it showed.** A scattered sweep of 64 jobs with a cycle of 3 s stalled for 12 s, and the leader changed 24 s later. 41 jobs then got one delay of up to 22 s, on a credit of 9 s.

**The likely cause** is that a new leader works out when each pause ended from the job's latest start and its count of cycles. That leaves out the delays since, so the ends look staggered, as those of checkpoints are.

**Tried.** The node was made to report when the pause ended, in a new field of `rhythm.Model`, for a leader that first sees the pause some cycles later. The tests of scattering passed. But a simulated site with two stalls of 20 s and an election did not show the bug even without that change, so it was not kept. The bug may need a swing that has passed its budget.
