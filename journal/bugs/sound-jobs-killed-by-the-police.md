# Sound jobs were killed for mapped files and for another job's writes

An independent tester (a model) found both on a node with no cgroups, where a task's supervisor keeps its bounds.

**Mapped files.** A job that mapped and unmapped large data files was killed for `--mem`. The supervisor read `smaps_rollup` once for the total and again for the part that is files, so a file that was unmapped in between counted as the job's own. It now reads each process once.

**Homes.** A job that wrote nothing was killed when another job of its account filled their home, since every supervisor looked only at the home's size. Hard links also counted as growth. Now a file counts once, and between two looks a task answers for the lesser of the home's growth and what its own processes wrote, which `/proc/PID/io` gives.

| option | why not |
|---|---|
| Look for open files in the home | A loop of short writers has none open at most looks. |
| Compare all that a task has written with all the growth | A job that takes checkpoints elsewhere would be blamed, hours later, for what another had added. |

**Cost.** Room that is taken with `fallocate` and never written is blamed on nobody, though one such call could always fill the disk between two looks. A task that writes elsewhere as fast as another fills their home, at the same time, is killed with it.

**Tests.** `TestAFileThatIsUnmappedDuringALookIsNotTheTasksMemory`, `TestHardLinksDoNotGrowAHome` and `TestATaskIsSparedWhenAnotherFillsItsHome`.
