# Small jobs starve a large one behind a job that lacks nodes

An independent tester (a model) had a job of 2 accelerators wait for a busy node, with a job of 16 behind it, under a cap that powered 17. A small job arrived every 3 s. After 75 s, 25 of those had run, and the large one still waited.

**Cause.** The licences of the first job are left free, so that it can start when its node does come free. Slurm gives them to later jobs instead, and the hold frees them again as soon as those end.

**Fix.** Once a job has started while the large one waits, the first job's licences are kept and left free in turn. They are kept from 20 to 40 s after that, from 80 to 160 s, and so on. A spell of fixed length would starve whichever side waits for jobs that run longer. These grow, so in time one outlasts the small jobs, and a gap outlasts what holds the first job's node. The tester's script now passes on a real Slurm, also with all the jobs in one partition.

**Cost.** If the first job's node comes free during a spell, it waits until the spell ends or the large job fits, whatever its priority. That is at most as long as the large job had waited. Slurm keeps no node for it meanwhile. A restart of `slurm-hold` begins the spells again.

**Set aside.** These were thought through, and not built.

- If those licences are kept too, the first job's reason turns to `Licenses`. The hold can then no longer see whether it lacks nodes, and frees them again.
- Passing the first job over for a time moves the starvation to it, since Slurm keeps no nodes for a job that lacks licences.
- Holding the later jobs one by one would work, but the hold would then change users' jobs, and must undo that after any crash.

**Tests.** `TestALargeJobBehindOneThatLacksNodesIsNotStarved` and `TestAJobThatLacksNodesGivesWayOnlyInSpells`.
