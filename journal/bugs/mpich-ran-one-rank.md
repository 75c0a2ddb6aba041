# MPICH ran one rank, and the job was done

**How it showed.** An independent tester (a model) ran MPICH's `mpirun` in a job of 16 accelerators. One process ran.

**The cause.** Only Open MPI's variables were set.

**The fix.** An MPI job also gets the variables of Hydra, MPICH's launcher, and a host file in its form. Trials of Hydra 5.0 showed three things. It refuses `slots=`. Its launcher must be one path, so `rsh` goes in `HYDRA_LAUNCHER_EXTRA_ARGS`. And it gives every process the launcher's variables over those of its own node, so all ranks would have had rank 0's accelerators and hook. `HYDRA_ENV=none` stops that.

**The cost.** A variable that a script exports reaches other nodes only with `-genvlist`, as it does under Open MPI only with `-x`. Hydra waits for its launchers, so it ends only while a controller is up.

**The test.** `TestMPICHStartsAProcessForEachAcceleratorWithItsOwnTasksVariables`.
