# The plugin's notes of a job's tasks did not follow its changes

Independent testers (models) changed waiting Slurm jobs with `scontrol update`. The first row was a regression from [the notes themselves](slurm-change-hid-nodes.md), and that job could wait for good.

| job | changes | licences | accelerators |
|---|---|---|---|
| `-n8 --gres gpu:8` | `NumTasks=2 NumCPUs=2`, then `TasksPerNode=2` | 32 | 8 |
| `-n4 --ntasks-per-node 2` | `TasksPerNode=1`, then `Gres=gpu:8` | 16 | 32 |
| `-n4` | `TasksPerNode=1 Gres=gpu:8` | 8 | 32 |
| `-n3 --ntasks-per-node 1` | `Partition=batch Gres=gpu:8` | 8 | 24 |

**Cause.** Slurm gives a job its tasks divided by its tasks for each node, and shows a plugin neither number in the job's record. The notes held what was submitted, and each was used for one kind of change only.

**Fix.** Both numbers are noted at submission, and every count uses them. A change of either is noted in the job's `Comment`, which counts before the `AdminComment`. So is the number of nodes that a change names: without it, a job that had named four nodes lost their licences when its tasks were packed closer. The plugin keeps these words in a `Comment` that is replaced, and drops any that a user writes.

**Options that failed.**

- Bounding the tasks by the record's least processors. On a real Slurm, `-n8` with `NumCPUs=2` and then `TasksPerNode=2` still took four nodes, so the bound would start it over the budget. With two processors for each task it is twice too high, and it shows no rise of `NumTasks`.
- Rewriting the `AdminComment`. The source of 22.05.8 and of 26.05 checks the caller's rights again after the plugin has run, so a user's whole change would be refused.
- Distrusting notes that call for more licences than the job has. A change that was refused in part had changed the tasks all the same, so the notes were right and the licences were not.

**Checked.** A developer (a model) made some 190 sequences of changes on a real Slurm 22.05.8 with eight nodes, as root and as the job's user, most of them at random. The jobs were then released. Of those that asked for accelerators on each node and started, all but two had exactly their licences. One kept too many after its list of nodes was emptied, and the other is the open bug below.

**Cost.** A job whose tasks or named nodes are changed has words added to its `Comment`. Every job with several tasks and no limit on its nodes has an `AdminComment`. A site's own `slurm_job_modify` must pass on its fourth argument, or a change of `TasksPerNode` is counted but not noted.

**Still open.** Slurm applies a change field by field and stops at an error. It writes the `Comment` early, the tasks later and the licences last, and does not tell the plugin how far it got. So `NumTasks=4 TimeMin=9` on a job with a limit of 5 minutes changes the tasks and not the licences, and no plugin can prevent that short of repeating all Slurm's checks. Likewise the plugin is not told who is an operator, and Slurm refuses `TasksPerNode` from anyone else. It therefore takes no note of that from a job's owner, unless that is root. `TestSlurmsJobWhoseChangeIsRefusedInPartHasItsLicences` is expected to fail.

**Tests.** `TestSlurmsJobWhoseTasksWereLoweredGetsNoMoreLicences`, `TestSlurmsJobThatIsSpreadAndThenGivenAcceleratorsHasTheirLicences` and `TestSlurmsJobThatIsSpreadAndGivenAcceleratorsAtOnceHasTheirLicences`, which need a real Slurm.
