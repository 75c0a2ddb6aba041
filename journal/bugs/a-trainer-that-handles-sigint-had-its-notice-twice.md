# A trainer that handles SIGINT had its notice twice

**Found by** an independent tester (a model), on real processes, in [an earlier fix](a-signal-stopped-at-a-shell-or-a-helper.md) of 0.7.0. A bash script with traps on EXIT and USR1 passed USR1 on to its trainer in the background, which got it from splay as well. 0.6.0 gave it one.

**Cause.** A program was taken to be in the background if it ignored SIGINT. Any handler undoes that, and Lightning sets one.

**Fix.** Bash is asked, as it already is for its traps. It exports `$!` and the id of its latest child, and the foreground is what it has started between them. To test for SIGQUIT too would have been one more guess, and torchrun handles both. The first version failed its test once in ten runs, most likely since a child ran before bash had noted its id, so the supervisor now waits up to half a second for bash to sleep.

**Found beside it, by reading.** The earlier fix kept SIGINT from the foreground of a script with traps on both EXIT and INT, as in `trap tidy EXIT INT TERM`. That trap cannot run until the trainer ends, so the notice was lost, where 0.6.0 delivered it. We first had SIGINT follow the same rule as every other signal there.

**That was too wide.** The next tester (a model) showed that the notice then killed a step in Python beneath a script's own trap on INT, as in 0.6.0. The kernel shows the same for that step and for a trainer that saves on SIGINT. So SIGINT now passes only a trap whose command is also the trap on EXIT, which is there to tidy up. Any other trap keeps it, since a lost notice is safer than a killed step.

**Cost.** A trainer in the foreground of a script with different traps on EXIT and INT has no notice, which it had in 0.6.0. That is a known issue. Beneath a trap that only tidies, SIGINT ends a step in Python as it does beneath no trap, and the manual says so.

**Tests.** `TestATrapKeepsASignalFromTheProgramsThatItMayTellItself`, `TestAnInterruptSparesAStepBeneathTrapsOnItAndOnExit`, and the open `TestAnInterruptGetsPastATrapThatOnlyExits`.
