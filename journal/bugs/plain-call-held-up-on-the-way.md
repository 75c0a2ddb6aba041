# A call with no ticket that is held up on the way can undo a later change

**Found by** a review (by a model) of the manual. The API's page advised tickets for such calls, while the promise had no exception for them.

**Who meets it.** The command line, the agents, the Slurm and Kubernetes connectors and the benchmarks all call through the Go client, which asks for a ticket for every change. The dashboard only reads. That leaves programs that call the API themselves and send no `Splay-Ticket` header, clients of c5e4e74, and any client before the last step of an upgrade.

**Why it is open.** A request that is held up before any controller sees it has the same bytes, and arrives at the same moment, as one that was made just then. A controller must carry out the second, so it carries out the first. The only way round is to refuse every change without a ticket, which would break each program that follows the last release's manual. [Late plain calls](late-plain-calls.md) covers those that are held up inside a controller.

[A raise of a cap now needs a ticket](../credentials.md), so such a call undoes no cut.

**Test.** `TestACallWithNoTicketThatIsHeldUpOnTheWayUndoesNothing` in `api`, which is marked as expected to fail. Both pages now state the same limit.

It was closed when [such calls came to count as older than every change](../every-change-is-ordered.md).
