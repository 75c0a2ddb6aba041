# Small jobs starve a large one behind a job that lacks nodes

An independent tester (a model) had a job of 2 accelerators wait for a busy node, with a job of 16 behind it, under a cap that powered 17. A small job arrived every 3 s. After 75 s, 25 of those had run, and the large one still waited. The bug is open.

**Cause.** The licences of the first job are left free, so that it can start when its node does come free. Slurm gives them to later jobs instead, and the hold frees them again as soon as those end.

**Set aside.** These were thought through, and not built.

- If those licences are kept too, the first job's reason turns to `Licenses`. The hold can then no longer see whether it lacks nodes, and frees them again.
- Passing the first job over for a time moves the starvation to it, since Slurm keeps no nodes for a job that lacks licences.
- Holding the later jobs one by one would work, but the hold would then change users' jobs, and must undo that after any crash.

**Test.** `TestALargeJobBehindOneThatLacksNodesIsNotStarved`, which is expected to fail.
