# Urgent jobs and old jobs lost their turns

An independent tester (a model) found four ways in which a job waited for nothing.

| what showed | cause | fix |
|---|---|---|
| 131 jobs passed an urgent one in 50 s, with only borrowers in its way. | A preemptible borrower with no time limit kept the job's due time unknown, so lending went on, and the short borrowers made preempting it not enough. | The forecast takes the jobs that it may preempt as gone. Room is lent only until the rest have ended. |
| One preemptible job, even on another model, cost the oldest job its turn. | Any job of a higher priority than some preemptible one counted as urgent. | Only a job that lacks room, and for which preempting is enough, displaces the oldest, and no new victims are backfilled meanwhile. One that fits in the oldest job's room may preempt for room of its own. |
| A job on a silent node was preempted for its watts. | The trial placement freed the watts of tasks that could not report their end. | It frees only what is on nodes that are heard from. |
| A bad node was not set aside. | A drained suspect stayed due for ever, and used up the allowance. | Only an open node is accused. |

Reading showed a fifth: the front job's watts were kept on every feeder, also on those that it could not use. A random search over sites with caps on their feeders showed a sixth. A job that preempts from behind the front must leave the front job its watts, but backfill lent those to a victim that had ended, which was then preempted 31 times. They are now kept while any such job waits for its victims.

Merely narrowing what counts as urgent was not enough. Preemptible jobs then borrowed the room of each urgent job, and so made the next one urgent too.

The cost is that room which is kept for an urgent job is lent to fewer jobs. The simulated replay of a trace that has no preemptible jobs uses the accelerators as before: 94.44%, 98.49% with time limits, and 99.42% with split jobs.

The tests in `internal/cluster/admit/turn_test.go` show each.
