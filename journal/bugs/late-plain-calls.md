# A late plain call cancelled later jobs, or removed a controller that had been added again

Found by an independent tester (a model).

## How it showed

A JSON caller without tickets sent a call to a frozen controller and gave it up, and its hanging up did not arrive. It made the change elsewhere and went on. When the controller woke, a `CancelJobs` ended a job that had been submitted since, and a `RemoveController` removed a controller that had been erased and added again.

## The cause

A plain call is dated by what its controller knew when it arrived, or before a freeze. That date held only the number of tickets, and a submission draws none. It was also dropped when a follower passed the call on, so the leader took the call for a new one.

## The fix

The date now holds the latest job too. A `CancelJobs` that may have been given up is refused if it would end a later job. It does not just pass over such jobs, because a follower that lags would then leave earlier ones running and report success. A follower passes the date on in a header.

The other calls that change something were read for the same fault, and two more were mended.

- A change of membership takes its turn in the log and is then made through Raft, and a freeze could fall between the two. The turn is now checked again when the change begins, and after its first read.
- `TrustDisk` and `StepDown` have no place in the log, since one needs no majority and the other changes no state. A controller that has just woken refuses both.

`Submit`, `CancelJob` and `RevokeToken` undo nothing, and every other change is checked against the mark of its subject.

## What it costs

For 0.3 s after a stall, a controller answers `unavailable` to those two calls, and to a plain `CancelJobs` that names a job of which it had not heard. The command line and the Go client repeat such calls. A plain call that is held up before it reaches any controller still cannot be told from a new one.

## Tests

`TestALateCancellationWithNoTicketEndsNoLaterJob`, `TestALateRemovalWithNoTicketKeepsItsPlaceWhenItIsPassedOn`, `TestARemovalThatIsHeldUpAfterItsTurnGivesWayToALaterOrder` and `TestAControllerThatHasJustWokenNeitherTrustsADiskNorStepsDown`.
