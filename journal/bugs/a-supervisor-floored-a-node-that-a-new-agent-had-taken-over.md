# A supervisor floored a node that a new agent had taken over

A run of CI failed once in `TestSealedStandInCardsKeepTheirSettingsAsEveryDaemonRestarts`: after an agent's stop and start, the limits fell to their floors and the ballast went out. A developer (a model) first took it for a starved guard, but 82 more runs passed, some beside busy loops. With 14 restarts to a run, on a loaded machine, it showed in 7 of 36 runs, and only after SIGTERM. Logs showed that neither the keeper, the guard nor the backstop had set those limits.

**Cause.** After SIGTERM the guard stops too, so a task's supervisor that looks just then finds nobody in charge. It starts `splay floor --unless-allocated`. By the time that runs, the next agent may have inherited the allocation and removed its file. The command then floored the node, which on a sealed site is a step outside the corridor.

**Fix.** With that flag, the command also leaves a node whose agent and guard are alive and not late. It watches them for 0.3 s first, so that the supervisor has seen them too and would notice their deaths. The same 14 restarts then passed in 48 of 48 runs.

**Cost.** If an agent, its guard and the backstop all die, and a new agent starts within that instant but no guard does, the supervisor floors the node 2 s later than it did. Supervisors that 0.6.0 started run their own program, and keep the race.

**Test.** `TestStandInCardsKeepTheirAllocationThroughAnOutageAndRestartsOfTheAgent` runs the command under a new agent, and failed without the fix.
