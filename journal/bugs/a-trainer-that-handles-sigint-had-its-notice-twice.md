# A trainer that handles SIGINT had its notice twice

**Found by** an independent tester (a model), on real processes, in [an earlier fix](a-signal-stopped-at-a-shell-or-a-helper.md) of 0.7.0. A bash script with traps on EXIT and USR1 passed USR1 on to its trainer in the background, which got it from splay as well. 0.6.0 gave it one.

**Cause.** A program was taken to be in the background if it ignored SIGINT. Any handler undoes that, and Lightning sets one.

**Fix.** Bash is asked, as it already is for its traps. It exports `$!` and the id of its latest child, and the foreground is what it has started between them. To test for SIGQUIT too would have been one more guess, and torchrun handles both. The first version failed its test once in ten runs, most likely since a child ran before bash had noted its id, so the supervisor now waits up to half a second for bash to sleep.

**Found beside it, by reading.** The earlier fix kept SIGINT from the foreground of a script with traps on both EXIT and INT, as in `trap tidy EXIT INT TERM`. That trap cannot run until the trainer ends, so the notice was lost, where 0.6.0 delivered it. SIGINT now follows the same rule as every other signal there.

**Cost.** As in 0.6.0, a step in Python in the foreground of such a script counts as having a handler for SIGINT. The notice then ends that step, which a later tester showed and is a known issue. The kernel shows the same for a trainer that saves on SIGINT, so one of the two must lose, and we kept what 0.6.0 did.

**Test.** `TestATrapKeepsASignalFromTheProgramsThatItMayTellItself`.
