# One answer to what a node may draw

**Problem.** Independent testers (models) passed a rack's hard figure, a lowered limit, a curtailment and the outage cap in a dozen ways, on mock cards. Each time, what a node may draw was worked out in one more place, and that place left out a term: failed accelerators, a lock-out, a stopped agent, or the loss of a source.

**Decision.** `Node.Exposure` answers for a node in any state. The tallies of the site, of each feeder and of each pool of a named limit are sums of it. Admission, slices, shedding, the check of a rising floor and the figures in the status read those. A curtailment's sums no longer visit every node.

| question | chosen | rejected |
|---|---|---|
| Which failed accelerators shrink the neighbours' slices? | Those that admission counts: doubtful ones too, and any that a task holds. | Only those over their floors now. A resting job brings a card to its floor every few seconds, so the slices would never stand long enough to be confirmed. |
| Which count against a curtailment? | Only those that are out of service and over their floors. | Doubtful ones too. A fault of under a second would then stop a job. |
| How do the leases avoid charging the neighbours twice? | A node's slice counts as at least what its stuck cards cost, up to what was set aside. | A higher ceiling for that node. Cards that are out of service often still obey, and would have been left at their peaks through a cut. |
| Which loss does a curtailed source shed for? | Each that no other covers, up to 16. | The highest weight of each pool. With three sources in a ring that overstates the load by a third, and with four in pairs by half, so jobs would be stopped for nothing. It is used only beyond 16. |
| How does a rising floor wait for the named limits? | A mark on the node, which a confirmation clears. | Asking afresh each time. A node long in the shadow would have lost its cover at every change of any slice. |

The rejected designs were ruled out by reasoning, and not built.

**What is kept for format 3.** Its slices count only floors, and `format3_ramp.go` has the sum that its ramps follow. So the mends to the slices and to rising floors take effect when an upgrade ends.

## The rules in full

The manual gives only what a reader needs in order to act. These are the rules of 0.6.0 with their special cases.

- A node asks for a higher floor when it enrols, is unlocked, states a higher `base_w`, goes into the shadow or is calibrated. That is refused unless every cap and named limit above it, the outage cap and each curtailment that has not ended have room for the floor. The refusal names the one that has none. An accelerator that is out of service counts at its peak, unless it is known to be at its floor. Until a restore is confirmed, so does each node that has not reported, and with no wiring no floor can rise at all. A machine that enrols then is listed, and its agent waits for `splay cap confirm`, unless it has called under its old credential.
- The node then waits until the others have handed back the watts, which a silent neighbour can prevent until it is heard or declared off. So can accelerators that are found meanwhile to ignore their limits, until they are reset, and those of stalled jobs, until they compute again. On a sealed site they do so within the limits on the swing, which can take minutes if the site is small.
