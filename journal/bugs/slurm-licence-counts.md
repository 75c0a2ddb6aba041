# Slurm's jobs took the wrong number of licences

An independent tester (a model) found that `--exclusive`, `--ntasks-per-gpu` and `scontrol update` got past the hold, and that `--gres` with `--gpus-per-node` asked for twice too many.

**Cause.** The plugin added up the counts that a job named, once.

**Fix.** It counts the most that the job may get, reading the nodes' accelerators from `slurm.conf`, and counts again when a waiting job changes. A job with a range of nodes now waits for the top of its range. Correcting jobs from `slurm-hold` would come too late, since they may start at once.

**Tests.** `TestSlurmsJobsAreNamedHeldAndBilledAndOutliveSplay`.

**Later.** An independent tester (a model) got 16 accelerators for 2 licences with `NumTasks=2`, and 12 for 4 with `ReqNodeList`. A job that was shrunk with `NumNodes=1` kept 24 licences and never started. Slurm's `_update_job` does not count accelerators again when only the tasks change, and `NumNodes=1` leaves the job a range of 1 to 3. The plugin now never lowers the tasks, counts named nodes and processors, and lowers both ends of a fixed number of nodes. What a job's record hides now grows with its `Gres` too, and is bounded by what its nodes have. A job whose nodes follow from `--ntasks-per-node` still keeps its licences when its `Gres` is lowered, because its record looks like that of an exclusive job. The same test covers these.

Another independent tester (a model) found that `NumNodes=1` left a job with `--ntasks-per-node` in `BadConstraints` for ever, since it kept the tasks of its old size. A job's record does not show its tasks, so the plugin now marks at submission the jobs that would fit on fewer nodes, and lowers the maximum only of those. Any other keeps Slurm's range and its licences. The tester also got too few licences with `ReqNodeList` on an exclusive job, with `MinCPUsNode`, and with `NumNodes=1` on a job that named its nodes. All three are now counted, and the same test has them. A lower `Gres` on a job that is sized by its tasks was [mended later](slurm-lowered-gres.md).
