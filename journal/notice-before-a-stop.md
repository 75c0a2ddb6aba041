# The supervisor gives notice of every stop

## The problem

An independent tester (a model) ran a week's work on 8071972e. A job had only SIGTERM, and was not told why. One that saved at its time limit and exited with 0 was failed, and its dependants were cancelled. Nothing said what a job's restarts had cost.

The invariant is: **the notice file is written before any signal that a stop brings, and a job's own signal comes once for a stop, before SIGTERM, and as early as the job asked if the stop was known by then.** The options below were weighed on paper, and the chosen ones were run on real processes, with the real torchrun among them.

## Who sends it

The leader could have ordered each signal. But time limits and curtailments are kept with no controller, so their notices must be too. The agent passes on what it knows as one whole state, and the supervisor keeps the clock. Signals by hand are a count and the last eight numbers in the task's assignment, so a repeated assignment or a new agent sends none twice.

## Who gets it

| rule | what it loses |
|---|---|
| The command, as Slurm's `B:` does | USR1 kills `sh -c` and torchrun, five minutes early. |
| Every process | The same, and each of a loader's workers runs the trainer's handler. |
| **The highest process with a handler, on each branch** | Chosen. Bash with a trap on `EXIT` catches every fatal signal and then dies, so it is looked through. |

## A stop that comes unannounced

A preemption is known no sooner than it begins. Delaying it by the span would let any job keep an urgent one waiting for 18 hours. Sending both signals together would kill a program that handles only its own. So the deadline stays, and the notice takes the first half of the grace. A hang and a rank's failure get no such wait, since it would slow the restart and nothing could be saved.

## An exit after the notice

Most programs save and exit with 0. To call that done would start the dependants of a job that is half finished. To report the task as stopped would stop the other ranks while they save. So it is reported as done, with the cause that it yielded to, and the job is queued again once all ranks have ended. A job that truly finishes during its notice runs once more. That is the cheaper mistake.

A job that is queued again at its limit keeps its place in the queue, as a preempted one does, so only fair share makes it take turns.

## The list of attempts

A job's 16 events hold five attempts, and the site's log of events is shared with every other job. So each job keeps its last 32 attempts, at about 110 bytes each, and the sum of the older ones. The proposing controller marks each new job for that, so that no old command tests the format.

## The rules in full

The manual gives only what a reader needs in order to act. These are the rules of 0.6.0 with their special cases. [A later design](one-outcome-from-facts.md) has replaced those on exits.

- `--signal` works as in Slurm. Each rank gets the signal that long before its SIGTERM, or 60 s before if you give no span. The node sends it, so it comes even while the agent or the controllers are down.
- The signal goes to the highest process that has a handler for it, on each branch of the task's tree of processes. So it passes over `sh -c` and `torchrun`, which it would kill, and does not reach a data loader's workers. Where Lightning starts its own workers, only each node's first gets it, so have the ranks agree with `reduce_boolean_decision`. If no process has a handler, it is not sent, and the log says so. A bash script with a trap on `EXIT` is passed over too, if a program beneath it has a handler.
- After it has saved, your job may go on or exit. If the stop would have queued it again, so does its exit, with any code, and that uses no retry. Exit with 0, since an error stops the other ranks while they may still be saving. A job that truly finishes during its notice is therefore started once more, and should then exit at once.
- A node that is cut off gets the last eight signals when it returns.
