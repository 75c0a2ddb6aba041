# A later order overruled a gang's own failure

Found by an independent tester (a model).

## How it showed

One rank of a gang failed while its agent was down, and the other waited for it until it was stopped. A failure after 4 s became "passed its time limit of 20s" and was not retried. A job with no retries that had failed was preempted, and ran a second time.

## The cause

A rank often fails because its peer was stopped, so an order that cut any task short was taken for the cause. That rule was older than the times that reports now carry, and did not read them.

## The fix

A failure stands if its report dates it before the time limit and before the order. The limit is tested apart from the order, since a supervisor keeps it with no order at all. A report says how long ago its task ended at least, so an error makes the failure seem later and leaves the old outcome. After a reboot only the running time is known, and 3 s are added to it for the start.

A node's fault still explains every failure. So does an order for a silent node, since the outage may be why the rank failed.

## What it costs

A stopping job stores one more flag. A report with no time, as from an agent of an earlier release, is judged as before, and so is a failure whose leftover processes lasted until the order.

## Tests

`TestAGangsFailureStandsIfItCameBeforeTheStop`.
