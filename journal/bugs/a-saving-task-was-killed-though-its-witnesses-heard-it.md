# A saving task was killed though its witnesses heard it

**Found by** an independent tester (a model), on real processes.

A job with a span of 10 s was saving within a grace of two minutes. Its node lost the controllers for 7 s, and the save was killed.

**Cause.** The leader asked the witnesses only about jobs that were running.

**Fix.** It asks about those that are stopping too. At first that also gave a revoked node its minute, which `TestATaskThatReachesOnlyItsWitnessesEndsBeforeTheNextAttempt` caught, so such a node gets none.

**Cost.** A stopping job waits a minute more for a node that has lost only the controllers.

**Test.** `TestATaskThatIsSavingHasItsMinuteToo`.
