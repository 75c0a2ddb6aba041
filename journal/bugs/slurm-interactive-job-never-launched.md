# An interactive job whose gate Slurm had killed held its nodes for ever

The manual said that Slurm starts the waiting jobs when `slurmctld` stops or is reconfigured, so that those which cannot be requeued run without their watts. A developer (a model) tried to reproduce that with the manual's settings and jobs of `--no-requeue`, `srun` and `salloc`.

| Slurm | what was done | what came of it |
|---|---|---|
| 22.05.8 | 14 restarts, with 2 to 30 jobs at the gate | No job began. Slurm saved its state before it killed the gates, and ran them again afterwards. |
| 25.11.10 | A restart, and two reconfigurations | No job began. Each stayed `RUNNING` with the reason `Prolog`. The service requeued the batch job, and the interactive ones hung. |

So no start without watts was seen. The service still requeues one if it can.

**Cause.** Slurm takes a gate that it has killed for success, and then does not launch the job. It cannot requeue an interactive one.

**Fix.** After the same 20 s the service tells the job's terminal why, and cancels it.

**Cost.** The user must start it again, as before.

**Test.** `TestAnInteractiveJobThatSlurmNeverLaunchesIsToldAndCancelled`.
