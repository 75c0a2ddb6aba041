# Bad nodes eat the queue, and dead ones hold it

## A node that fails every job

One such node in four took 17 jobs of 20, retries included. The trouble in setting it aside is that a user's broken sweep gives the same evidence. Only the last option was built.

| | why not |
|---|---|
| drain a node after a few failures in a row | one typing error in a sweep drains the site for everybody |
| the same, capped at a third of the nodes | it still costs others a third, for as long as the sweep lasts |
| only retry elsewhere | the node still takes every first attempt |
| **keep that user's jobs off it; drain it once a second user fails there, or the same work succeeds elsewhere** | kept |

With one node in four bad, every job finished on sites of 4 to 400 nodes, with one retry on the smallest and three on the rest. Attempts wasted were 8 to 25% of the jobs over 75 simulated minutes.
With no retries the node took three jobs in two hours. 500 broken jobs of one user set no node aside.

A node comes back by being tried, not by a probe: no probe knows what a job needs, such as a mount. The job that tries it pays nothing for a quick failure.

## A gang with a dead node

Starting it again is safe only when its task there is known to be dead.

- **Fencing stops the job first, and powers off second.** The other order has a race: a node that is power-cycled hears its old assignment, and starts a task that the leader is about to call lost.
  The price is that a job is stopped even if the command then fails. The report names attempts and not the node, so it is harmless when late.
- **Requeueing after a time would run a job twice in a partition**, if it were only a timer at the leader. So the task holds a deadline of its own in its supervisor, renewed by a linearizable read. The leader
  commits that the attempt is abandoned, after which no read renews it, and waits out one deadline. The node's power lease would not do for this: a controller that the leader cannot hear may still renew it.

The fault search, once it fenced and preempted, found within 50 seeds that a gang which finished while a node was cut off was run again, though the node came back and said so. It is now done if all its tasks are.
After that, 10,000 seeds passed with 3,541 preemptions and 1,394 fenced nodes. A fenced node cannot say what it had finished, so the search allows those jobs to run again, but never twice at once.
`tools/promisecheck` held on real processes for 150 s with 57 preemptions and 3 fenced nodes.

## Old logs

Blame changes what the applier does with a failure, so replaying an old log under the new rules could requeue a job that had failed. Every new job states its shape, and the new rules apply only to those.

## The fencing command's minute

The controller itself kept the minute, so a leader that was killed left the command free to power off a node that had since come back. A death signal would reach only the command's own process, and would not help under a leader that is frozen.
So the command runs under a small process that adopts its orphans, keeps the deadline, and kills all of them if the controller's end of a socket closes.

Its output goes to a file in memory. With a pipe, a helper that was left to power the node on again held the pipe open and made the success look like a failure, and closing the pipe would have killed the helper at its next write.

## The rules in full

The manual gives only what a reader needs in order to act. These are the rules of 0.6.0 with their special cases.

- **The command must exit with 0 only after the node has been without power**, or a job may run twice at once. It may power the node on again. If it fails or runs for a minute, it is killed with all that it started, and tried again each minute. A node that comes back while the command runs may still be powered off, so it takes no job until the command has succeeded or its minute is over.
- Nothing is fenced while over a quarter of the nodes are silent, since the network is then the likelier cause, nor for `fence_after_s` after that. Idle nodes count too, so drain those that you switch off. An idle node that is drained, revoked, fenced or missing from a restored backup counts neither as silent nor in the whole.

## The rules in detail, as of 0.6.0

A job that fails within a minute pauses before its retry, and avoids the nodes that failed it. A job whose task was lost, as in a reboot, goes to another node if one has room. Three jobs that are lost quickly on a node set it aside as three failures do, and all the tasks that one reboot loses count as one job.

`splay nodes remove` is refused while a controller does not answer, unless that controller's machine refuses the connection or `--dead-controller` names it.
