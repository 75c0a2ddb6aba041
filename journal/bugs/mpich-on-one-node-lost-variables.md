# MPICH on one node lost a script's variables

**Found by** an independent tester (a model), on real processes, in [the fix for MPICH](mpich-ran-one-rank.md).

`export SEED=7; mpirun -n 2 ...` in a job of one node left the variable empty in both processes.

**Cause.** `HYDRA_ENV=none` keeps rank 0's variables from other nodes. Hydra goes through its launcher even to its own node if that has a name other than the machine's.

**Fix.** A job of one node does not get that setting, since all of its processes are in one task. It cost nothing.

**Test.** `TestHydraPassesAScriptsVariablesOnlyWithinOneTask`.
