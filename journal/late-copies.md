# A late copy of a change undid a later one

Independent testers (models) cut a follower off for a second. A cap that had been cut to 50 kW went back to 90, and a quota of 8 went back to 512, though every command had exited with 0. One `tokens create` left two tokens. A job was taken at a priority that its user had just lost, and a Slurm job that had ended was adopted a second time. By reading, they found that a repeated `CancelJobs` ends jobs that were submitted meanwhile.

## The cause

The client sends a change to a second controller when the first is silent, and a follower sends its proposals again when its link heals. Only submissions and caps had keys, and a key stops only a repeat: it does not stop a first copy that is late. Nothing in a command said when it had been asked for. Priorities and shares of the queue were checked against one controller's state, before the log.

## The fix

A change first draws a number from the log, its ticket, and every copy carries it. The applier marks each subject, such as the site's cap or a node's drain, with the ticket of its latest change. It skips a copy with that ticket and refuses one with an earlier ticket. A token's id comes from its ticket, and a ticket holds the latest job's id, which bounds `CancelJobs`. A change of membership uses its ticket before Raft is asked.

The client gets its ticket as the answer to its first try, so a controller of the last release, which just carries the call out, needs no special case. For a caller that knows nothing of tickets the controller draws one, and refuses the call if its subject has changed since it arrived. A controller that has just been frozen dates such calls from before the freeze. A change that is overtaken quickly and is not in doubt has only lost a race, and is begun again.

The applier now also checks priorities, shares and the caller's token. The end of an adopted task outdates its node's earlier tickets, and the agent hangs up on a call that lists the ended job.

## Options that were not built

| option | why not |
|---|---|
| A key on every change | It leaves the late first copy, whose caller was told that the outcome is unknown. |
| The revision that the caller had read | Two changes can read the same one. A late raise that lands first then gets a cut refused. |
| Deadlines | They need clocks that agree, and a later change fits inside any useful deadline. |

## The cost

Each change but a submission or a single cancellation takes two entries of the log, and two calls. The state keeps some 40 bytes for each subject, of which a node has up to four. A change that a later one overtakes is refused, where it was once applied. None of this starts before the cluster's format is 2.

A request without a ticket that is held up before it reaches any controller cannot be told from a new one, unless its caller's hanging up comes with it.

## The tests

`TestALateCopyNeverUndoesALaterChange` and the others in `internal/cluster/state/ticket_test.go` show the applier's part. `TestTheCopiesOfACallAreOneChange` and `TestACallWithNoTicketIsRefusedIfALaterOneOvertakesIt` show the API's, `TestACallThatAFrozenControllerFindsIsAsOldAsTheFreeze` the controller's, `TestEveryCopyOfAChangeCarriesItsTicket` the client's, and `TestACallThatWaitsDoesNotAdoptAnEndedJobAgain` the agent's.

## What the tickets brought in

Independent testers (models) found three faults in the first version.

| how it showed | cause | fix | test |
|---|---|---|---|
| A program sent a cut of the cap under a ticket that it had used for another cap. The cut was acknowledged and not made. | The applier takes any second use of a ticket for a repeat. | The ticket's text ends in a digest of its numbers, the caller, the procedure and the request, and a controller refuses any other request under it. A digest in the mark would not have done, since the copies of one `CancelJobs` rightly make different commands. | `TestATicketServesOnlyTheCallThatDrewIt` |
| Two unrelated cancellations by filter of one user refused each other as overtaken. So did changes to different parts of a quota or of the swing, and two confirmations of a cap. | Their subjects were too wide. | Each list of cancellations is its own subject, and so is each part of a quota or of the swing. A user's marks are bounded at about 1,000 lists or 32,768 jobs, and a ticket older than those is refused. | `TestChangesThatTouchNothingInCommonPassInAnyOrder`, `TestAListOfCancellationsThatIsForgottenIsNotMadeAgain` |
| The later pages and ranges of one `splay cancel` ended jobs that were submitted after it began. | Each page is a change, with a ticket and a latest job of its own. | The command reads the newest job's id first, and bounds every page by it. That costs one read, and works with controllers of the last release too. | `TestACancellationEndsNoJobThatCameAfterItBegan` |

The other subjects were read for being too narrow, and none was. The enrolment of a new node still gives way to any later removal, since a removed node leaves no mark of its own, and its agent simply asks again.
