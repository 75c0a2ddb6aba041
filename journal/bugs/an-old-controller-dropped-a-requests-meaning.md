# In an upgrade, an old controller confirmed a request and dropped its meaning

**How it showed.** An independent tester (a model) used 0.6.0's command line while one controller still ran 0.5.0, on real processes. `submit --mpi` ran its command on every rank. A guarantee, a token's projects and a wiring's store were each confirmed and not kept. The tester also found that an upgraded leader stopped jobs by a new rule before the last step, and another that the two releases gave a node different ids on an emptied feeder, which split the controllers' states.

**The cause.** A binary request's unknown fields are passed over, so the client sends JSON when it must not be misread. It decided that from a list that was kept by hand. The list had two calls, and took every field of a job up to the number 350 for an old one, though `mpi` was 140. Its test had the same constant, and so asserted the bug.

**The fix.** The client holds the name of every field and every enum's value that the last release's requests can have. A tool writes that list from the release's own schema, and `.ci/upgrade` writes it again and compares. A request of any call that sets anything else goes as JSON, unless the field is listed as one that the old release can do without.

The other two faults lay between formats 4 and 5, which no longer run side by side: [format 6](../format-6.md) says what was deleted. Against their kind, the log of format 5 is now a fixture that each change must replay to the same states.

**What we did not do.** A server could refuse unknown fields in binary too. That would help only the upgrade after this one, and agents go first, so it would need the same list of exceptions.

**The cost.** Each request is walked once more, and a program that makes one reads a list of about 500 names.

**The tests.** `TestEveryFieldThatTheLastReleaseLacksWaitsForTheUpgrade` builds a request for every field in the schema, and tries each as if it were new. `TestANewAgentIsServedByTheLastRelease`, `TestAControllerThatIsNotUpgradedTakesNoRequestThatItWouldMisread` and `TestEveryReleasesLogGivesTheSameStates` have the rest.
