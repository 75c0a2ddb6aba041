# Late reports, holds, resets, revisions and releases undid later changes

**Found by** independent testers (models), on real processes with simulated accelerators.

| how it showed | cause | fix |
|---|---|---|
| A late report that a source was sound undid a later one that it was down, and the other source of 20 kW was granted 32. The command line's own second copy did the reverse. | Reports took no ticket, and one that changed nothing left no trace. | Every report is stored, and marks each limit that it names. A stamp holds the number of tickets, so it dates a report that has no ticket, or that a client has been repeating. |
| A plain call lifted a rack's cap after a cut was in force. | Only `SetCap` had a rule for plain calls. | A plain call counts as older than every change. |
| A late release of a range undid the hold of another user's job, and freed a job that was submitted later. | It marked only the first job's user, and ignored the ticket's latest job. | It marks every user in the range, and passes over later jobs. |
| A late reset of a quota gave back the right to protect jobs. | That part was left out of a reset's subjects. | It is in. A late removal from a project likewise gives way to a later default. |
| A revision that had been given up revived a curtailment that was ended since. | Curtailments took no ticket. | An end marks the order's key. |
| A late release freed a reservation that had been claimed again. | `Reserve` was thought to change only the leader's memory. | It carries a stamp of the leader's. |
| A raise whose ticket was answered late drew a new one, and undid a cut. | Both clients timed "only lost a race" from the second call. | They time it from asking for the ticket. |

A first thought was to give all the limits in a report one subject. Two senders that agree would then refuse each other, so a report heeds only the marks of limits that it would change.

[The design](../every-change-is-ordered.md) has the cost.

**Tests.** `TestNoChangeThatIsHeldUpUndoesItsOpposite` and `TestAStampDatesAReportThatHasNoTicket` in `api`, and `TestAChangeWhoseTicketCameLateHasNotJustLostARace` in `client`, which has a twin in Python.
