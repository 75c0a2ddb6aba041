# Slurm never woke a node that it had switched off

An independent tester (a model) turned on Slurm's power saving. An idle node was switched off, and jobs then waited beside it for ever.

**Cause.** Its agent was silent, so the hold reserved it. Slurm wakes a node only for a job, and gives no job to a reserved node.

**Fix.** A node whose state in Slurm says that it is off, or is being switched off or on, is not reserved for silence. Nor does it count toward the silence of most agents. One with a bad accelerator stays reserved.

**Cost.** A node whose agent does not start can get one job each time that it wakes, and that job runs at the floor.

**Test.** `TestANodeThatSlurmHasSwitchedOffIsNotReservedForItsSilence`.
