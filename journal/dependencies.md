# A dependency is split into jobs and arrays, and its outcome is passed on in bounded steps

A researcher (a model) could not run one job after another, nor limit a sweep. The options below were weighed by counting, and only the chosen ones were built.

**Invariant.** No job starts while it is held, before its dependencies are met, or beyond its array's limit, and the applier checks all three. A dependency that can no longer be met ends its job. `TestJobsStartOnlyOnTheirConditionsAndNoneIsStranded` searches for a breach against a plain oracle, through snapshots and beside a leader that starts jobs at random. It catches five planted bugs.

## Finding who waits for a job

| option | why not |
|---|---|
| Look at every dependent job in each round, as Slurm does | With 50,000 of them, every round would pay for all. |
| An edge for each pair of jobs | An array of 5,000 after another has 25 million. |
| Each job watches one of its dependencies, and moves on when that ends | The same array costs 25 million moves, and a failure is noticed late, perhaps after its record has been forgotten. |
| An index of ranges | Many overlapping ranges make each job's end cost as many lookups. |

So a range is split at the submission into whole arrays and single jobs. A job's end then concerns two keys, and whether an array has ended is five lookups in the index of jobs by state, which existed.

**A failure can end a chain of any length.** To do that in one command would hold up the loop that serves the state. Each command passes on 1,000 outcomes at most, and the leader sends more while any is left. What is left follows from the stored jobs, so a controller that loads a snapshot in the middle reaches the same bytes.

**A dependency that has already failed is not refused.** The job is taken and cancelled at once. Otherwise a script that submits a pipeline would fail in one of two ways, by a race with its first step.

**`notok` of an array is met at its first failure**, where Slurm waits for the rest. To wait, the failure would have to be remembered after its record is gone.

## An array's limit

A chain of dependencies, each job after the one eight before it, needs no new mechanism. But one long job would then stall an eighth of the sweep, and a held one too. The admitter instead lets a window of the array's eligible jobs compete. The others are in no queue, so no room is kept for them and no ballast burns for them.

The time to begin is the one condition that the applier leaves to the leader. If it checked, a clock that was set back would have it refuse the front job again and again, and nothing behind would start.

## Figures

With 100,000 jobs queued on 50,000 nodes, half of them dependent, one job's submission, start and end cost the applier and the admitter 99 to 131 µs (`BenchmarkTurnoverWithDependencies`). With no dependencies, 064e19d takes 188 to 235 µs. Those are three runs each, in turn, on a quiet machine. The gain is that of the new placement.

A preparation, a sweep of six under `torchrun` with a limit of two, and an evaluation ran on real processes. The leader was killed in the sweep, and each step ran once.

## The rules in full

The manual gives only what a reader needs in order to act. These are the rules of 0.6.0 with their special cases.

- Slurm's `afterok:41:42,afterany:43` works too, and all that you give must hold. Of a whole array, `notok` needs only one failure. A range names each array and each other job in it. If a condition can no longer be met, the job is cancelled, and its reason names the job at fault.
- `--begin 16:00`, `--begin 2027-03-01T16:00` and `--begin now+2h` set an earliest start, in your own time zone. `--hold` or `splay hold JOB` keeps a queued job from starting until `splay release JOB`. Only an operator can release a job that an operator has held, or has submitted for you with `--hold`.
