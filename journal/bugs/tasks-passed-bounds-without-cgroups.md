# A task could pass its memory, take every process id, or fill the disk of the homes

An independent reviewer (a model) found these admitted in the manual, and that their tests skipped on the nodes where they happen.

**Cause.** Only the controllers of cgroups kept the first two bounds, and nothing kept the third.

**Fix.** Where the kernel does not keep a bound, the supervisor looks four times a second, and kills a task that has passed it.

| bound | when the task is killed | what was rejected |
|---|---|---|
| `--mem` | Its anonymous and shared memory is over the limit at two looks in a row. | Refusing the job, as 064e19d did, would end reservations of memory on such nodes. The sum of resident memory counts a forked worker's pages many times. |
| process ids | The machine has used three quarters of them, and the task has more than its share. | `ulimit -u` is for an account, which jobs may share. |
| a home that splay made | Less than a twentieth of its disk is free, and the home is larger than that and still grows. | Emptying old homes would delete checkpoints, since a job with no `--dir` starts there. |

**Cost.** A task with `--mem` on such a node has all the machine's processes listed at each look. A task can pass a bound until the next look. Every task of an account is killed when its home fills the disk, since nothing says which of them wrote.

**Tests.** `TestATaskOverItsMemoryIsKilledWithoutCgroups`, `TestALeakCannotTakeEveryProcessIDWithoutCgroups` and `TestAHomeCannotGrowOnADiskThatIsNearlyFull`.

**Still open.** Without cgroups, `--cpus` is not kept, busy jobs can starve the agent, and a stop can miss a new process group. Each now has a test that runs on such a node. Stopping and continuing a task by signals would upset its shells and debuggers, and pinning it to processors could slow it under what it reserved. Neither was built, and such a node [now needs the operator's word](uncontained-nodes-took-jobs.md).
