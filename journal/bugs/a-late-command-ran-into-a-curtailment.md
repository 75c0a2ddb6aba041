# A command that began late ran into a curtailment

**Found by** an independent tester (a model), on real processes.

**How it showed.** A job was let start because its limit of 60 s would end before a curtailment. Its agent, or the controller, was then down for 100 s. The command began afterwards with its whole limit, and the site drew 4,332 W under an order of 3,600 W.

**Cause.** The curtailments were asked only at placement, but a limit counts from the command.

**Fix.** A node asks just before a command begins. If the job has waited for over 30 s, the controller now asks the curtailments again, and queues it again if one could not be met. Nothing has run, so nothing is lost.

**Cost.** Format 4 has one more field. Each such late question makes a plan, which looks at every node.

**Test.** `TestAJobIsTooLateOnceItsLimitWouldEndInACurtailment` covers the judgement, which is new. The tester's script failed before the fix, and now passes with either fault.
