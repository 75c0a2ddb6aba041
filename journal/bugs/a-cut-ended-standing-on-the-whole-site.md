# A cut and some ended jobs made every node stop standing

**How it showed.** An independent tester (a model) cut a site of 10,368 live nodes to 80%, and cancelled the jobs of a seventh of them. No node stood 3 s later, and up to 3,487 lapsed. At full size 37,913 did.

**The cause.** A feeder lent whenever its jobs needed loans for the least level, and all of its nodes then renewed. Each feeder decided that alone, and the same cut decided it for all of them. Three more rules could end standing for many feeders at once:

| rule | when |
|---|---|
| A feeder whose allocations are well under an equal share lends. | A cut finds many of its nodes late. |
| A node with no allocation renews. | The cap is cut to the floors. Under any low cap, an idle feeder has no share, so a giant's end was enough. |
| A server that has yet to hear the contract gives no leave. | A restarted server was given a feeder within a second, and 864 live nodes renewed for 1.4 s. |

**The fix.** A feeder lends only while its primary has room, no server has stalled for a minute, and a third of the feeder is idle. Nodes stand with no allocation too, and burn ballast within their floors for as long as their leave lasts. A restarted server waits 10 s for feeders.

The room is a third of a core. `stand_from_nodes` says how many nodes a core renews, and a standing node counts as a quarter of one. An allocator with 5,200 nodes has none, and one with 2,600 has room for a feeder of 864.

**What was tried.**

- Room alone was not enough. On 10,368 live nodes the nine servers had room for seven feeders, and took them easily. But the agents shared ten cores with them, and up to 1,700 lapsed. Eight times the requests had bought the jobs about 3% of their peak, so a feeder now also needs a large gain.
- A feeder with no room was first reported to admission as one that cannot lend. Admission would then have started no job on it, however idle it became.
- Letting feeders go one by one until a server needs a pace was not built. A pace comes only at saturation, where a stall or a death has no slack.

**The cost.** A standing feeder's jobs have an equal share where loans would give them more, and that can be under the least level. With half of each feeder idle under a cap of 75%, a simulated site did 6.63 of work, against 8.04 when it renews. Allocations that follow the jobs within a feeder would mend that, and are not built. `TestAStandingFeederWithNoRoomToLendGivesItsJobsWhatLoansWould` is expected to fail.

**Still open.** An outage cap well under the cap leaves jobs little but loans, so it ends standing everywhere at once: `TestAnOutageCapEndsStandingOnlyAsFarAsTheServersHaveRoom`. So do the end of the seal and a store that begins to give. Pacing those would not help servers that cannot carry the end state.

**The tests.** `TestNodesGoOnStandingAfterACutAndTheEndOfSomeJobs`, `TestStandingFeedersLendOnlyAsFarAsTheirServersHaveRoom` and `TestNodesWithNoAllocationGoOnStanding`.

Two older tests changed. The searches forbade ballast on a node with no allocation from 500 ms after its lease, and now count a running agent's leave as a lease. The open test of a draw's date had depended on this bug at its one depth of cut, and now tries a second depth too.
