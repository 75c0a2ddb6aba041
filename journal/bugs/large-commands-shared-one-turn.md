# Large commands that came together shared one turn

**Found by** a developer (a model), with benchmarks of the controller's turns at the stated limits. 32 arrays of 5,000 that were sent together took one turn of 0.75 s. One array took 3.4 s if its user had a quota and jobs in 1,000 guaranteed projects.

**Causes.** A turn applied all that Raft had committed. The API bounded a caller's calls by their number and bytes, and an array of short jobs is small in both. And a quota is common to all of a user's lanes, so each job of the array had all 1,000 ranked again.

**Fix.** A turn ends after a counted effort. Each caller's arrays, holds and pages of cancellations may have 5,000 jobs in the log at a time through one controller, and the rest wait outside it. A user's lanes are ranked once for each command.

**Cost.** One caller's large arrays no longer overlap their writes to the log. A call that has waited 2 s is refused, and the client sends it again.

**Tests.** `TestLargeCommandsThatComeTogetherAreAppliedInSeveralTurns`, `TestACallersLargeChangesEnterTheLogOneAtATime` and `TestAnArrayCostsNoMoreBesideItsUsersOtherProjects`.
