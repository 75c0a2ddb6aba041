# Watts return only on proof

## The problem

A recount took silence as proof that a node was at its floor. A failed card breaks that, so the leader tried to learn which silent nodes were the exceptions.
That took a gossip of faults among the servers, a second kind of presence in the rolls, and three sums in the steward, each added for a race between the others.
Eight open bugs remained, and in three of them the cap was passed or a live node was fenced.

## The options

On 200 nodes like Halvard's, simulated, before there were allocations:

| goodput with so many nodes cut off | none | 1% | 5% | 25% |
|---|---|---|---|---|
| a silent node counts at its floor | 0.9721 | 0.968 | 0.949 | 0.815 |
| it counts at its peak, out of the whole share | 0.9725 | 0.966 | 0.940 | 0.789 |

Keeping only what the node last held failed three tests, since a bad card can draw more than it was granted.
Counting every peak out of the whole share would floor the other half of a site that is half cut off, which is far worse than a fixed limit.

**As built, the peaks come out of the loans only.** A feeder whose own loans cannot cover them rests, the others withhold the remainder, and the status gives what is still uncovered.
The silent nodes' peaks are the feeder's Basis less the weights of the nodes that are heard, so nothing is remembered, and revoked nodes count without the servers knowing of them.

Faults that are known are firmer than that. `Feeder.Failed` falls only by what the silent nodes cannot account for. The allocations leave room for it, and so does a cut.

The loans are estimated from the jobs' own claims, at 70% of what they would leave unused on an equal share. An estimate from the measured draw would have fed back on the decision to rest.

## What went

`allocator/faults.go`, `node.present`, `leader.hears`, `lacksRoll`, `Steward.withheld`, `followRoom`, `excess` and `notes.unheard`.
While a leader of 064e19d still leads, upgraded servers no longer tell it of a fault that was in a node's last renewal and is not yet in the record. It has the recorded ones as before.

## Wrong guesses

- Summing what every server reports of failed cards counted a node twice as it moved, and the note then never fell while any node was silent. It is now the most that any one reports.
- A cut could come into force while the nodes that were heard still held a silent node's known watts. A recount now lowers no charge past them.

## What I thought no design could mend

- **A cut is said to be in force before a card is seen to ignore it.** Take two sites that differ only in that one card will ignore a limit under its present draw. Every message is the same until the lower limit has
  been written and a reading has come back, and a card whose job is resting shows nothing even then, for as long as it rests. So any rule that ever reports the cut on the sound site reports it on the other.
- **A node whose processes all die keeps its limits.** No code runs that could lower them, and a limit has no expiry in the driver. The site's cap now holds all the same, as far as the loans cover that node's peak.
- **A card counts as sound until its fault has been reported.** The report takes at least one message, and a start can be committed meanwhile.
- **After a restart, a card that has failed counts at its peak.** The new agent cannot read it, and anything may have set its limit since the last one could.

## A stopped agent's last word

A node whose agent had stopped kept its allocation even if it was idle, so a newcomer's floor or a cut could wait for ever. 064e19d had no such wait.

| option | verdict |
|---|---|
| The node declares itself off. | That frees its peak too, and its cards return to their peaks if the driver reloads. |
| It tells its primary. | The next primary does not know. |
| Its weight falls to 0. | Each stop and each start costs a recount, and the peak needs a second sum. |
| **It keeps its weight, and counts as having confirmed every Part.** | Built. A stop costs no recount, and the peak is withheld as before. |

The word may be committed after the next agent has been given an allocation, as in `systemctl restart`. So the agent first writes it to its disk, and no server raises the allocation of a node whose last word it has not seen taken back (`allocator/stopped.go`).
The price is that an idle node which was stopped cleanly has no allocation until its next agent has reached the API. It gets leases meanwhile.

## Three figures that were too low or too high

- An outage cap was said to be in force without room for failed cards. They now count, and the allocations make room for them.
- A node that was off was shown with another's allocation, since telemetry gives only a count of the silent. Those that are off or stopped are now taken to be the first of them.
- A restored cluster showed its backup's cap as in force, though a node may have been allotted more since. It now shows the unconfirmed nodes at their peaks.
