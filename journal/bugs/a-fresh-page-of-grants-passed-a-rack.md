# A fresh page of grants passed a rack's limit

An independent tester (a model) read the grants of six simulated nodes beneath a rack of 60 kW. About one fresh page in a hundred added up to more, by up to 3 kW.

**Cause.** Watts that move during a read show at both ends. A page was read again if it passed a cap, and the named limits were not checked.

**Fix.** They are, with their other load and the sources as they now are.

**Test.** `TestAPageOfGrantsOverACapIsReadAgainOrMarkedStale`.
