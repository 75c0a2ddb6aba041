# Where guarantees met spares, restarts, processors and updates

An independent tester (a model) found these on real processes with simulated accelerators. Each showed in 2 runs of 2, and not in a run without its trigger.

| how it showed | cause | fix |
|---|---|---|
| Two projects were each guaranteed 16 of 32. One ran a preemptible job of 16 with two spares, and the other's job never started. | Spares had to fit what the project's firm jobs left. But a preemptible job within the guarantee cannot be reclaimed either. | Spares must fit what all its jobs leave. So a project that borrows has no spares, and one whose own job runs on its spare may lose that. |
| A preemptible gang within its guarantee crashed. A borrower of a higher priority took its nodes, and the gang then waited out a borrower's grace. | A restart gives up its room if the next job could preempt it, and that went by priority alone. The feature's author had suspected it. | Another project's job does not outrank a restart that is within its guarantee. |
| A job of priority 10 waited behind a preemptible job of priority 0 that had only processors. It started as soon as its project's guarantee was removed. | A reclaim looked only at borrowers and at its own project's jobs. A job with no accelerators is never a borrower. | It also looks at such jobs, if their priority is lower. |
| A user moved a queued job to no project, through the API. It ran beyond her project's limit, and was billed to nobody's project. | A submission with no project gets the user's default, and an update did not. | Only an operator may do that. The command's help had offered it, though the command refuses an empty flag. |

**Still open.** A job with only processors and an equal or higher priority keeps a guarantee waiting. To stop it would need a new rule in the applier, and a new argument that preemptions cannot loop.

**What held, in one run each.** A team had its guarantee within 2 s, and no more jobs were stopped than it needed: from an array, beside a user's quota, drained nodes and a silent node, after a restore, with a controller killed, and under a cap that bound. A cap under the floors shed the borrower first, despite its higher priorities. Over 40 commands, every read of the API and the metrics told a user and a facility nothing of another project. A site of 0.5.0 stayed open through its upgrade and a restore, and a private one stayed private through a restore. The swing budget kept a job within its guarantee waiting for up to a minute, which the manual now says.
