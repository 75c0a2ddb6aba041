# An adopted job was billed for another user's work

**Found by** an independent tester (a model), on real processes with mock cards, as a regression from [billing the time without an agent](bills-across-an-agents-restart.md). While the agent was down, one user's job left its cards, another user's came and went, and work of the first gang was there when the agent returned. A job that drew 20 kJ was billed 100 kJ. It showed with a job that was requeued under its name, with the next run from the same shell, and with a gang that lost one of two members.

**Cause.** The adopter said only that work of that name was there now. The agent took that to mean that the job had had all its cards throughout.

**Fix.** That part of the change is undone. A node in mode `adopt` or `shadow` bills only what an agent saw. A bill that is too high, and for somebody else's work, is worse than one that is too low.

**Test.** `TestAnAdoptedJobIsNotBilledForOtherWorkThatNoAgentSaw` in `agentd`.

## Still open: an adopted job's time without an agent

That time is again not billed, and `TestAnAdoptedJobIsBilledForItsTimeWithoutAnAgent` is expected to fail. The first attempt is the one above. These others were weighed, and not built:

| bill the gap if | why that proves too little |
|---|---|
| the job's note or processes are older than the gap | A suspended job keeps both while another runs on its cards, and so does a job that shares them. |
| no note has come or gone since before the gap | Work without a note leaves no trace, and a note outlasts a job whose epilog never ran. Whatever writes the notes may also have been down with the agent. |

A job that ran throughout and one that was stopped while work without a note ran leave the same notes, processes and counters. Telling them apart needs a witness, such as the driver's accounting of processes.
