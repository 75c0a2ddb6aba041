# With the name server down, controllers made no new connections

**Found by** an independent tester (a model), on real processes with a name server of its own.

**How it showed.** The name server went down and the lead changed hands. All links worked, yet four feeders of five got no telemetry to the new leader, and [were throttled for it](unheard-feeder-was-floored.md).

**Cause.** Every dial between controllers looked the name up, though the address was kept for pings. Connections to a leader are opened only once it leads. Calls that a follower passes on to the leader were dialled in the same way.

**Fix.** A dial whose lookup fails goes to the host that the name last led to. TLS still checks who answers. Dialling that host first was not chosen: a name that has moved would be followed up to 10 s late, and a name's other addresses would not be tried.

**Cost.** None while names resolve. A name server that is silent, and does not refuse, holds each new connection up for 2 or 3 s. A controller that starts during the outage has no address to go back to.

**Test.** `TestAControllerWhoseNameCannotBeLookedUpIsSoughtWhereItWas`.
