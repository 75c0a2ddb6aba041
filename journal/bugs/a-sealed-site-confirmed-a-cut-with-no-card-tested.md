# A sealed site confirmed a cut with no card tested

A job that draws steadily may have stalled, so a cut waits until a probe has shown that its cards obey. A sealed site made no probe, because a least draw may be over the probe's limit, and took such a job to be working. It then confirmed a cut beside cards that ignored their limits, and the simulated draw came to 48 kW under a cap of 44 kW when the jobs resumed. [An earlier attempt](what-the-waits-for-stalled-cards-broke.md) to wait with no probe had waited for ever.

**Fix.** There are three parts.

| part | why |
|---|---|
| The node lowers the limit by itself, as far as the card's least draw. | That stays inside the card's range, so it needs no room in the ledger, which has none after a cut. In a wide corridor the least draw is 92% of the job's draw, which is far enough. |
| A throttle flag at the limit counts as a test. The node also asks the keeper to lower the least draw, by the field that shows hidden jobs. | A least draw may stop the probe too near the job's draw for a fall to show. The second way serves cards that have no flags. |
| A reading that ballast explains counts for nothing. | In a narrow corridor a stalled card burns near its limit, and passed for one that the limit held back. A real card's filler follows its least draw whether or not the card obeys its limit. |

**Rejected on paper.** A probe that the keeper plans would lower both sides of the corridor. After a cut the ledger is past its bounds, so every such cut would wait a window, and the job would then stay slowed for another.

**Cost.** These are simulated times from the cut to its confirmation, on eight nodes whose jobs stall for 12 s more. Each was 1.3 s before.

| corridor | with throttle flags | with none |
|---|---|---|
| wide | 1.4 s | 1.6 s |
| 27% of the new cap | 13 s, when the jobs resume | 62 s, when the ledger has room again |
| 3% of the new cap | 13 s | 148 s, when each job has had its turn to be shown |

The limits come down at once in every case. Only the answer waits.

**Wrong guess.** We first expected the simulator to refuse the cut for good beside deaf cards. It is the daemon that records such a card as failed, so the test asserts that the card is found before the cut is confirmed. A simulated deaf card also ignores its least draw, so no simulation shows the false answer that the third part prevents.

**A stall at about the new limit.** An independent tester (a model) ran this on real processes, with mock cards that have a power floor. A node's cards stalled and then ignored their limits, and a cut lowered those from 456 W to 357 W. With a stall at 130 W or 270 W the cut waited, as it should. At 330 W or 370 W it was confirmed, and the draw then came to 18.8 kW under a cap of 16.5 kW. Ballast had hidden the stall, so its draw looked like a fall to the limit. A site that is not sealed makes the same mistake if the stall has only just begun. With sound cards and steady jobs, cuts were confirmed in 1 to 3 s, and once in about 20 s.

A job that has drawn more than its limit would be throttled if it worked. So on a node whose flags have been seen to work, only a flag now shows that it computes, or that a probe has held it down. On a node that has shown none, as where no limit has ever bitten, a reading at the limit counts only if the draw has moved since the cut. A draw that stays is probed. In simulation eight deaf cards of eight were then found before the answer, where none had been. Sound cards that stall there have the answer after 2.2 to 2.5 s.

To ask for such a move on a sealed site with no flags held a sound site's cut back for over six minutes: ballast hides the job's rests, and it is shown for too short a time to be probed as well. So there a hidden reading counts as a move, and a card with no flags that stalls at just its new limit is taken to obey. The sealed case is tested on the agent's rule alone, since a simulated deaf card burns no ballast.

**Tests.** `TestACutWaitsForDeafCardsThatStallAtTheirNewLimits`, `TestAFallToAProbesLimitNeedsAFlagWhereFlagsWork`, `TestASealedSitesCutWaitsForAStallOverTheFloor` and `TestASealedSiteConfirmsACutBesideAStallOnlyOnceTheCardsAreTested`, which each fail without their fixes.
