# A cut was in force beside stalled cards, in four more ways

**Found by** an independent tester (a model), on real processes with mock cards. Jobs stalled and their cards turned deaf. `splay cap set 18kW` exited with 0, and the jobs resumed at 24.3 kW.

**Three ways needed no recount.** A curtailment held the grants down already, or an earlier cap was under the floors, or a feeder's cut was still waiting. The nodes learnt of a cut only as it began to wait, and the leader's note had to come before the recount ended. Such an order now begins a trial and makes its own note, of every card in use. A note that was proposed before that cannot withdraw it. Named limits had the same fault, and a node's word now counts only for the trial that it had heard of. Calling the slices changed did that too, but made the building's reports stale.

**The fourth was a stall at 280 W,** over the floor of 229 W. After 3 s that counted as work, for the sake of jobs that never again draw what they once did. No reading tells the two apart, so the agent now tests the card. While an answer waits, it lowers the limit to 0.8 of such a steady draw until a reading obeys. A job that has cycles is not tested, since it has not stalled.

**What the tests found on the way.** All of this is simulated.

- A new agent counted the time before its first reading as work, so a floor was confirmed after a restart in a stall.
- With sensors that read 30% low, a job at its floor never seemed to compute, and a rack stayed on trial (`TestWiredSearch`, seed 100). The stated error is now allowed for.
- A card that had once been taken for deaf kept its rack on trial for as long as its job ran (seed 241). It now does so for 10 s after it last overdrew, unless it is on record sooner.
- Any silent node kept a note up, even the newcomer whose floor waited for it. Only the cards that silent nodes' jobs hold now do.

**Cost.** Such a cut is confirmed about a second later, and a silent node's jobs count at their peaks for it. A tested job is slowed for under a second. A sealed site tests no card: see [what these fixes broke](what-the-waits-for-stalled-cards-broke.md).

**Tests.** `TestACutThatTheGrantsFitAlreadyWaitsForStalledJobs` and `TestAStallAtASteadyDrawTestsNoHigherLimit`.
