# A shell's job was done after its command had been hung up on

**Found by** an independent tester (a model), who once saw `splay shell -- CMD` end as `done` after its terminal had dropped. That run was not kept, so this is a way to the same end that was found by reading, and may not be the one that was seen.

**Cause.** A lost connection hangs up on the session's programs, and leaves the job for its user to go back into. If nobody does, the job is ended as idle. It was `done` if no program was left, and the hang-up had left none.

**Fix.** The supervisor notes whether the hang-up of the job's own session ends any program but a prompt or tmux. An idle end then fails with the code 129. A program that ignores SIGHUP does not count.

**Cost.** The job also fails so if its user came back, finished the work and left it to idle.

**Test.** `TestAShellWhoseCommandWasHungUpOnIsNotDoneOnceItIsIdle`.
