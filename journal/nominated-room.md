# The room that a preemption was for is stored

## The problem

A job that preempts others waits out their grace periods. What it was waiting for lived only in the leader's memory. A new leader rebuilt it by parsing the victims' last events, which are English, and only while the victims were still stopping. If a job of a higher priority was blocked meanwhile, the new leader fenced the room off, the victim started there again, and its lost work bought nothing.

## The options

| option | result |
|---|---|
| Share one record with other schedulers' reservations, as the design review proposed | Those keep watts by feeder, and this keeps accelerators on nodes. They have no field in common. Not built. |
| Have the applier refuse any other start in the room | Backfill may rightly use it for a job that ends in time, and so may a job of a higher priority. The applier would need the admitter's whole forecast. Not built. |
| Store the pieces on the job, and open the fence for their groups | The known issue ended. But a search of 5,000 seeds left over 26 jobs waiting, all on two feeders: two preemptors took each other's nodes. |
| **Store the pieces, and open the fence for their model** | No failure in 5,000 seeds. Chosen. |

The search is `TestNoChangeOfLeaderWastesAPreemption`, which changes the leader four times while victims stop.

## What else the search found

In 1 of the first 150 seeds a victim was preempted twice for one job. A claimant had started on another node than it claimed, which a later claim counted on, and backfill gave away the node that it had left. I first took that for a fault of the new record. The flaw is in the round itself, and a new leader only changed the order of free nodes. A round that starts a claimant now does no backfill.

Format 2 stores no room, so the event's text is still read for a preemption that was made before an upgrade ended.

## The rules in detail, as of 0.6.0

If an urgent job must also wait for jobs with time limits, it preempts once those have ended, and its room is lent only until then. When several jobs wait for victims, the room goes to them in the order of the queue, whichever of them stopped the job that left it. A preempted job is queued again in its old place, even if room was kept for a later job while it was stopping, and uses no retry.
