# A shell's job was done after its command had been hung up on

**Found by** an independent tester (a model), who once saw `splay shell -- CMD` end as `done` after its terminal had dropped. That run was not kept, so this is a way to the same end that was found by reading, and may not be the one that was seen.

**Cause.** A lost connection hangs up on the session's programs, and leaves the job for its user to go back into. If nobody does, the job is ended as idle. It was `done` if no program was left, and the hang-up had left none.

**Fix.** The supervisor notes whether the hang-up of the job's own session ends any program but a prompt or tmux. An idle end then fails with the code 129. A program that ignores SIGHUP does not count.

**The fix's own fault.** The next tester (a model) started work with `& disown` and dropped the line. The work finished, and the job failed with 129, since the supervisor had guessed beforehand who would die. Now each process group counts as cut short until one of its programs that SIGHUP would kill is seen alive 2 s after the shell's end. We rejected "whatever outlives the shell was spared", since a trainer that saves on SIGHUP and exits with 0 would then be `done`. So disowned work whose every process has a handler still counts as cut short, which is a known issue, and so does work that ends within those 2 s.

**And that fix's.** A further tester (a model) made it say `done` wrongly in two ways. Disowned work with its output on the terminal outlived the 2 s, and died at its next line of progress. And a trainer dropped its handler as it began to save, and so looked like a program that SIGHUP would have killed. Now a group that writes to the lost session always counts as cut short, and a program is proof only if it had no handler before the hang-up either. So work that only has its errors on the terminal, writes none and finishes, fails with 129 where 0.6.0 said `done`. That is the open `TestDisownedWorkThatNeverWritesToItsLostSessionIsDone`. Its exit code would tell, and we had no time to follow that.

**Cost.** The job also fails so if its user came back, finished the work and left it to idle.

**Tests.** `TestAShellWhoseCommandWasHungUpOnIsNotDoneOnceItIsIdle`, `TestAShellWhoseDisownedWorkFinishesIsDoneOnceItIsIdle`, `TestDisownedWorkThatWritesToALostSessionIsCutShort`, `TestWorkThatDropsItsHandlerAfterAHangUpIsCutShort`, and the open `TestDisownedWorkThatHandlesAHangUpIsSeenToBeSpared`.
