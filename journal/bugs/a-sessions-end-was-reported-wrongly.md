# A cut `splay exec` said that nothing had changed, and a shell lost its filter's output

**How it showed.** An independent tester (a model) restarted an agent under a command that had written files, and `splay exec` exited with 1. `splay shell -- SCRIPT` lost the output of the script's filter, and exited with 0.

**The cause.** A session that was cut had no exit code of its own. And an earlier fix for filters had left out sessions that end their task.

**The fix.** A session whose command may have started exits with 3. Every session with no terminal waits for its output's end.

**The cost.** A program that such a shell leaves in the background holds the job for as long as it keeps the output open, or until the job is idle.

**The test.** `TestAnExecThatIsCutSaysThatItMayHaveChangedSomething` and `TestAShellWithNoTerminalEndsItsTaskOnlyAfterItsFilter`.
