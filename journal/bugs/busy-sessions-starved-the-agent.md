# A job's busy sessions starved the agent without the cpu controller

**Found by** a reviewer (a model). It was left open when [the guard was raised](jobs-starved-the-guard.md).

**How it showed.** Beside 40 busy sessions on one processor, a thread got a fortieth of it.

**Cause.** Each session weighed as much as the agent.

**Fix.** The supervisor looks for eight or more of its task's threads that want one processor. It makes those and their sessions nicer, so that together they weigh about as much as one, and undoes that when they no longer crowd it. Making every task nice was not tried, since jobs that crowd nothing would pay too.

**Cost.** The looks take up to a hundredth of a processor. Niceness ends at 19, so past 68 sessions on one processor the task's weight grows again, 68 times more slowly. An agent that is not root cannot undo a thread's niceness, and can change only ten sessions a second.

**A wrong guess.** The test still failed at times, which looked like a late supervisor. But its own thread stood for the agent, and shared a session with a compiler. The stand-in now has its own.

**Test.** `TestTheAgentIsAheadOfBusyJobsWithoutCgroups`, which was seen to fail without the fix.
