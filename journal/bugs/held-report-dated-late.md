# A report that lay in a paused controller was dated at the wake-up

**Found by** an independent tester (a model), on real processes.

**How it showed.** The leader and one more of three controllers were paused for 25 s. A gang whose rank had failed at 4 s of a limit of 20 s was failed for its limit, and lost its retry. A job that ran for 3 s was shown and charged as 27 s.

**Cause.** A status has the task's age when the node sent it, and the applier takes that from the time of the log's entry. Between the two lie the allocator's socket, its list of ends, the leader's socket and the leader's inbox. The first report decides, and after a pause it is the stalest.

**Fix.** A request with statuses says at what site time it was made, and the leader adds a wait of 300 ms or more to their ages before it proposes them. The applier is unchanged. The node dates by a clock that is set as if each reply had been made when its request was sent, so it can only be ahead, and an age stays a lower bound.

**Not chosen.** The agent's usual clock is 25 s behind after a reply has lain that long in a paused node, and would date ends too early. Dropping reports that the lease's echo does not show to be fresh would leave a node whose replies are lost unable to report at all, and covers only the first socket.

**Cost.** One byte in a request, and nine in one that has statuses.

**Tests.** `TestAReportThatWasHeldUpIsDatedByWhenItWasMade`, `TestAReportIsNotDatedEarlyByAReplyThatWasHeldUp` and `TestAssignmentsGoDownAndStatusesUp`.
