# A job was done though the worker that `splay rsh` started was lost

**How it showed.** An independent tester (a model) had a launcher start a worker with `splay rsh` and wait for it. When the worker's node died, the controller restarted, or five minutes passed, `rsh` exited with 0 and the job was `done`. An agent that was down for 2 s at the launch failed the job instead.

**The cause.** A lost link and the end of the watch were both reported as 0, on purpose, so that `mpirun` would outlast a controller's restart. And `rsh` dialled its agent once.

**The fix.** `rsh` names its command. The supervisor starts a name once and keeps its exit code, and `rsh` asks again after any failure but a final refusal. A command that ends together with its task has no code, so the controllers hear of the loss before the launcher can act. [The design](../launching-by-name.md) has the options.

**The cost.** Each live `rsh` opens a session every 30 to 90 s for as long as it waits, and can see an exit up to a minute late. Each takes 50 ms longer. A supervisor of 0.6.0 knows no names, and answers a second question with 0 as it always did.

**The test.** `TestRshRunsItsCommandOnceAndGivesItsCodeThroughEveryRestart`, `TestAJobWhoseRshLosesItsWorkersTaskRunsAgain`, `TestALaunchThatOutlastsItsWatchHasNoCodeUntilItExits` and `TestALaunchThatEndsWithItsTaskHasNoCode`.
