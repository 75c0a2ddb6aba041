# Small jobs starve a large one behind a job that lacks nodes

An independent tester (a model) had a job of 2 accelerators wait for a busy node, with a job of 16 behind it, under a cap that powered 17. A small job arrived every 3 s. After 75 s, 25 of those had run, and the large one still waited. The bug is open.

**Cause.** The licences of the first job are left free, so that it can start when its node does come free. Slurm gives them to later jobs instead, and the hold frees them again as soon as those end.

**Tried, and undone.** Commit add7ccf kept the first job's licences and left them free in turn, in spells that doubled from 20 s. The large job then started. A second independent tester (a model) found worse on an ordinary busy queue, where the large job waited for a long one and no spell could help it. Urgent jobs were held for half of all time, in ever longer spells, with 4 of 17 licences in use. One preempted a victim, lost its licences while the victim exited, and waited beside the node that it had emptied. Any start counted as passing the large job, each new job ahead inherited its clock, and nothing asked whether the jobs that passed were what kept it out. The hold sees only a count of licences in use, which cannot tell that.

**Set aside.** These were thought through, and not built.

- If those licences are kept too, the first job's reason turns to `Licenses`. The hold can then no longer see whether it lacks nodes, and frees them again.
- Passing the first job over for a time moves the starvation to it, since Slurm keeps no nodes for a job that lacks licences.
- Holding the later jobs one by one would work, but the hold would then change users' jobs, and must undo that after any crash.

**Test.** `TestALargeJobBehindOneThatLacksNodesIsNotStarved`, which is expected to fail.
