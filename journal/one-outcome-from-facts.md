# One function decides an attempt's outcome

## The problem

Independent testers (models) found eight ways in which 0.6.0 gave a job the wrong outcome, most with no fault at all. `Job.decide` was meant to be the only judge. But an exit with 0 never reached its facts, and three later features each patched the result: the supervisor by the notice that stood at the exit, `Yielded` after the decision, and `LauncherDone` by rewriting later reports. Each patch saw one rank, or one order of arrival.

## The design

From format 6 every report goes through `State.hear`. Five more kinds of end say that a task had notice, exited with 0 after it, outlived a requeue, was an MPI job's command, or was lost at an unknown time. As before, only one end of each kind is kept, so a gang of 16,000 nodes costs what one of two does. `decide` first asks what went wrong, and then whether a rank that left on purpose explains that. Format 5's patches are frozen in `format5_ending.go` for old logs.

`TestEveryStoryOfThreeRanksHasOneTrueOutcome` plays 11 ends for each of three ranks under four orders, with and without MPI: 6,908 stories, each in all six orders of arrival, in about 3 s. Its judge reads the story and not the state. It fails under format 5's rules, and under each of five planted bugs. It also found a mistake in the first draft, in which a waiting task that failed after a requeue ran a finished MPI job again.

The options below were weighed on paper, unless a figure is given.

## How long a notice counts

| rule | what it loses |
|---|---|
| While the stop stands, as in 0.6.0 | A job that is saving when it is spared is done with half of its work. |
| Until the announced deadline | The same, for a job that looks at its flag only after an epoch, and would have been killed had the stop stood. |
| For ever | A crash days after a withdrawn notice is hidden, and uses no retry. |
| **For ever for an exit with 0, and until the deadline for an error** | Chosen. A spared job that finishes runs once more. A wrong `done` is silent and spreads to dependants, where a wrong `failed` is seen. |

## What a node reports

The aim was that a node says only what happened. One judgement stays there: an error after the task's own notice is reported as the stop, with the notice beside it. Agents are upgraded before controllers, and a controller of 0.6.0 would fail such a job if it were reported as a failure.

A notice has no date of its own. One more field would have given it, but the supervisors of 0.6.0 outlive an upgrade and send none, so the rule without it is needed anyway: a notice is taken to have come at most the span and the grace before the task's end. The first idea, to compare a failure with the date of the peer's exit, is wrong. A rank closes its sockets and may then take seconds to exit, so the failure that it causes is dated first.

## An MPI job's success

"Once the command has succeeded nothing else counts" is false, since `worker & wait` exits with 0 when the worker's node dies. "Any loss counts" runs finished jobs again after every outage that outlasts their waiting tasks. So the dates decide, and a doubt runs the job again. A loss within 250 ms after the exit counts as before it, because reports take unequal times. A node that reboots dates its loss by its last count, which is early and needs no such margin.

## A job that would begin inside its notice

One option was to shorten its notice to half of the time that is left. That keeps nodes busy, but a job that exits on notice is then restarted again and again at halving intervals, each time with less than it asked for. And a node cannot tell such an attempt from one whose curtailment was ordered a second after it began, which is promised its signal at once. So the gate counts the span. That alone still loops: a job that fits once another is shed is the latest to start, and so would be shed in the other's place. It therefore goes last.
