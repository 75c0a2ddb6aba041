# The advice for a batch script was wrong

**How it showed.** An independent tester (a model) submitted common `#SBATCH` headers. For three that get 16 accelerators from Slurm, the refusal advised `--gpus 0` or `--gpus 8`. It took `--gres=nvme:100` for accelerators, and passed on a `%x` that `--log` refuses.

**The cause.** Only `--nodes` multiplied a count, and it was taken for 1 when it was absent.

**The fix.** The nodes follow from the tasks where the header settles them, and `--gpus-per-task` is read. Where the header leaves the count open, as with a range or a list of nodes, the advice is `--gpus N`, which cannot be run by mistake. `%x` becomes the job's name.

**The cost.** A user with a list of nodes works the count out.

**The test.** `TestTheMatchingFlagsAskForSlurmsCountOfAcceleratorsOrForNone`. Its counts are from Slurm's documented rules, and were not run against Slurm.
