# A node with a dead or stalled disk held jobs that it never started

Found by an independent tester (a model).

## How it showed

One node's data disk gave an error for every read, or was frozen. Its agent kept its lease, so it was given jobs. Each stayed `running` with no process while another node was idle. Neither a time limit nor `cancel --now` could end it, and the node was never set aside.

## The cause

The runner asked the disk whether an attempt had a directory, and took any error but "not found" for yes, so that nothing would start twice. It then watched a supervisor that had never existed. On a stalled disk the start waited in a write, and only the waits for the API and for the user database had a bound.

## The fix

The runner remembers which attempts have a directory: those that it found when it opened, and those that it has made. Any other goes to the start, where making the directory fails on a dead disk and the node is unfit. That step also fails if the directory does exist, so nothing can start twice.

A write to a stalled disk cannot be interrupted, so a second goroutine times the start. After 30 s, or 5 s after an order to stop, it reports the task as unfit. One atomic step decides between that and the hand-over of the command, so a start that goes on when the disk recovers begins nothing.

## What it costs

A disk that stalls for over 30 s during a start now has its node set aside and the job queued again, where the job used to wait. A task whose command has begun is not affected: its end is still reported only when its supervisor can record or offer it.

## Tests

`TestADiskThatAnswersOnlyWithErrorsMakesItsNodeUnfit`, `TestATaskThatItsDiskHoldsUpIsGivenBackAndNeverBegins` and `TestAStopEndsATaskThatItsDiskHoldsUp`.
