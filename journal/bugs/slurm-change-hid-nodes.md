# A change to a waiting job left it too few licences

An independent tester (a model) changed waiting jobs with `scontrol update`, and they started over the budget.

| job | change | licences | accelerators |
|---|---|---|---|
| `-n4 --ntasks-per-node 2 --gres gpu:8` | `TasksPerNode=1` | 16 | 32 |
| the same | that, and then `Gres=gpu:4` | 8 | 16 |
| `-n3 --ntasks-per-node 1` | `Gres=gpu:8` | 8 | 24 |
| `--exclusive`, in a partition with no accelerators | a partition with some | 0 | 8 |

The second row was a regression from [the fix for a lowered Gres](slurm-lowered-gres.md), which trusted licences that were already too few.

**Cause.** A job's record hides its tasks, so a change of those on each node counted for nothing. A job with no accelerators had none of the plugin's notes.

**Fix.** The plugin notes `splay-tasks=N` at submission, and counts those tasks when `TasksPerNode` changes. A job with no accelerators gets the notes of its nodes and of `--exclusive` too.

**Cost.** More jobs have an `AdminComment`. The job of the second row keeps 32 licences.

**Tests.** `TestSlurmsJobThatAChangeSpreadsOrGivesAcceleratorsHasTheirLicences`, which needs a real Slurm. The notes described only the job as it was submitted, which [a later fix](slurm-notes-follow-changes.md) mended.
