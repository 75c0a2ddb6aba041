# Slurm's jobs took the wrong number of licences

An independent tester (a model) found that `--exclusive`, `--ntasks-per-gpu` and `scontrol update` got past the hold, and that `--gres` with `--gpus-per-node` asked for twice too many.

**Cause.** The plugin added up the counts that a job named, once.

**Fix.** It counts the most that the job may get, reading the nodes' accelerators from `slurm.conf`, and counts again when a waiting job changes. A job with a range of nodes now waits for the top of its range. Correcting jobs from `slurm-hold` would come too late, since they may start at once.

**Tests.** `TestSlurmsJobsAreNamedHeldAndBilledAndOutliveSplay`.
