# Jobs that cannot start

## The problem

Promise 2 says that an acknowledged job eventually runs, or that its caller gets an explicit refusal. An independent reviewer (a model) found that a job could do neither: beside a dead node on a small site, and on a feeder that cannot lend. Only a job that the recorded site could never hold was failed, after 24 hours. The state cannot know who is silent, so it saw none of these.

Reading every reason that `admit.Why` can give found more waits of the kind.

| the job waits | bounded by |
|---|---|
| for silent, drained or failed nodes, or for nodes that its user is barred from | this change |
| for silent nodes' peaks, a feeder's loans, or a corridor's width | this change |
| in doubt after a restore, or held by a curtailment | this change |
| held because its prologs or epilogs kept failing | this change |
| behind other jobs, or for its user's quota | the end of those jobs |
| for a hold, a dependency, a time to begin, or the release of a restored queue | the person who set it |

## Whether it should run

On six nodes with 13 kW above their floors, one dead node's peak leaves 1.8 kW, and a job for one node needs 3.2 kW. Now that nodes [give way](giving-way-to-silent-peaks.md), the cap would hold if that job started. It would run at 41% of peak, by arithmetic, where the least level is 50%.

| option | verdict |
|---|---|
| Start it beside the dead node's allocation, and let all give way. | Every running job could fall under the least level because of a start, which promise 3 forbids. |
| Start it by itself after some minutes, on what the peak leaves. | It still breaks promise 3 for that job, and helps neither where the peak alone passes the cap nor where a feeder cannot lend. Not built. |
| **Keep the least level, and refuse after a time.** | Built. The least level is the operator's word on when a job is better not started. Lowering it, or declaring the node off, starts the job at once, and the reason names both. |

## The design

The leader walks the queue once a minute. It notes in the state each job that could not start even if every other ended, so the time counts whoever leads, and clears the note when the cause has gone. The invariant is that no job stays so for longer than its patience. `TestSearchForAJobThatIsRefusedEarlyOrNever` checks both sides of that, with three planted bugs.

- **Three days**, and not the 24 hours of a job that no longer fits. That one follows an operator's order, but a node dies on Friday night too.
- **Fourteen days** while the site is curtailed, or over a third of it is silent or drained. Every job is then stuck, and none is at fault. With no bound there, half a site that is gone for good would hold its jobs for ever.
- **Ten minutes** must pass after such an outage, and after an election. Otherwise the first nodes to return from a long partition would end the outage, and the queue would be failed before the last were back.
- A job is not judged in its first ten minutes, so a short outage writes nothing to the log.
- One call looks at 256 jobs and works out four reasons at most. A million jobs that all differ take about seven hours a pass, by arithmetic.

I first meant to judge only the jobs that admission has parked. But nothing is parked while no node is heard, and an array's later jobs are never offered, so each would have waited its own three days in turn.

## What is left

A job that has started on a node which then dies is not covered. It cannot be ended or run again until that node is fenced or declared off, since its task may still be running. Slurm's and Kueue's jobs wait in their own schedulers' queues, and splay refuses none of them for this.
