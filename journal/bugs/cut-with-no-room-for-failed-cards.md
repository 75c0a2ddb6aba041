# A cut was said to be in force with no room for failed cards

**Found by** two independent testers (models), on real processes with stand-in cards.

**How it showed.** A cut to 10 kW was reported in force while the cards allowed 11.8 kW. The cards ignored their limits, or their agent was down for 3 s while the cut waited. A cut that did have room, but came just as a node with failed cards fell silent, was reported in force before the other nodes had made that room.

**Cause.** The Book put a cap in force once the floors and the charges fitted it. No charge covers a silent node's failed cards, nor what a card draws over its limit. Only the leader knew of those watts, and it has no say in when a cap comes into force.

**Fix.** The leader notes two figures for each feeder in the Book: what its failed cards may cost, and the part of that which is on silent nodes. A lower cap waits until the floors fit it with the first, and also with the charges and the second. The first falls only after 5 s, since nobody reports the watts for a moment whenever a node, a primary or the leader comes or goes.

| option | verdict |
|---|---|
| Keep the unheard watts in the charge | A charge can be minted again, and changes only with a recount. |
| Count the cards that are out of service at their peaks | That needs no new entry, but a cut with room for a card that failed at 400 W would wait for ever. |
| Have the leader put every cut in force by an entry of its own | Every cut would take longer, on a healthy site too. |
| Require room for the greater of each feeder's charge and its failed watts | An idle feeder's share is just its failed watts, so one high reading would hold a cut back while the others took the rest. |
| Note the watts, and test the two sums apart | Chosen. |

**Cost.** The log has two new kinds of entry, and a feeder's page two new fields, which stay zero on a healthy site. A cut that comes as such a node falls silent may take a second recount. One that fits only because cards have just been reset waits for 5 to 10 s. A node that is switched off with failed cards holds back a cut with no room for them until it is removed.

**Cards that the cut itself finds out.** The notes mended three of the first tester's four cases. In the fourth the cards were at 700 W under a cap that did not bind, so nothing had shown that they were deaf. The cut was in force after 0.85 s, and the agent named the cards a moment later. The API now reports the higher of the cap in force and the floors with the failed watts, so `splay cap` and a repeated `splay cap set` take the answer back. The metrics keep the grants' figure, or the alert on the draw would fall silent. The dashboard shows such a site as coming down to its cap, as it does for any cut that waits.

The first answer was still wrong. [A cut now waits for the readings](../cuts-wait-for-readings.md), which leaves only a deaf card whose job is resting.

**Still open during an upgrade.** Controllers of c5e4e74 apply the same log and answer the same questions, and they put a cap in force by the charges alone. So the notes must wait for format 2. `TestUntilAnUpgradeEndsACutWaitsForRoomForFailedAccelerators` is expected to fail.

**Tests.** `TestACutWaitsForRoomForASilentNodesFailedAccelerators`, `TestACutWaitsForRoomForFailedAcceleratorsWhoeverComesAndGoes`, `TestACutAsANodeFallsSilentWaitsForItsWattsToo`, `TestACutWaitsForNotedWatts` and `TestACapIsNotSaidToBeKeptOnceFailedAcceleratorsAreSeenToPassIt`.
