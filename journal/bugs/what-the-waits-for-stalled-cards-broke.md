# What the waits for stalled cards and for room broke

**Found by** an independent tester (a model), on real processes with mock cards. All came from the fixes to [cuts](cut-in-force-beside-stalled-cards-in-four-ways.md) and to [enrolments after a restore](a-newcomer-got-the-watts-of-a-forgotten-machine.md).

| how it showed | cause | fix | test |
|---|---|---|---|
| Beside a steady job on six of its eight cards, no cut was confirmed, and the cards stayed at 315 W of 500. | The probe compared the job's mean with one card's limit, and had no end. | It goes by the busiest card. One that shows nothing ends after 3 s, and is tried again 15 s later. | `TestAProbeGoesByAJobsBusiestCard` |
| On a sealed site, a steady job that had once drawn more held back every cut and new node. So did one at 250 W over a floor of 229 W on any site. | Neither was probed, and only a probe could show it to obey. | A draw of 1.07 times the floor is now probed. A sealed site takes a steady job to be working again. | `TestASealedSitesCutWaitsForAStallOverTheFloor` fails if the cut waits. |
| A forgotten machine that waited for `splay cap confirm` kept limits of 699 W, and counted at its floor. | Its agent lowered nothing until it was answered. | An agent with no credential first floors the cards, if their limits are splay's. | `TestAnAgentWithNoCredentialFloorsItsStandInCardsBeforeItIsAnswered` |
| A cut during a curtailment counted a silent node at 10.6 kW, though its peak was 8.4 kW. | Its allocation and its unseen cards were added. | The note leaves the allocation out. | `TestACutDuringACurtailmentCountsASilentNodeAtNoMoreThanItsPeak` |
| Beside steady protected jobs a cut was either never confirmed, or confirmed with no card seen. | They were not probed, and counted as seen if a reading came before their limits had left the peak. | They are exempt only while at the peak, and are probed otherwise. | `TestACutBesideASteadyDrawIsConfirmedOnceTheCardsHaveBeenTested` |

**What is left.** The sealed site's false answer is back, with a row in the known issues. It needs deaf cards, and the endless wait needed no fault. A probe there would have to be planned by the corridor, since a least draw may be over the probe's limit. That was not built, for lack of time.

**Cost.** A job that once computed and now idles at its floor or under it still holds an answer back, if there is no room for its peak. No limit can test its cards.

**A second round.** The next tester (a model) showed two more, and wrote the mend. Only the probe's last step went by a job's busiest card, and the rest by its mean. So a job that worked on two cards of eight was taken to rest for good, and after an uneven phase the probe aimed above the job's draw. No cut was confirmed beside either, and no node enrolled. All of it now goes by the busiest card, which `TestACutIsConfirmedBesideAJobThatWorksOnFewOfItsCards` shows. A job's idle cards therefore count as seen once its busiest has been.

**Still open.** That tester also showed these on real processes, and no fix was tried. The first two have tests in the known issues.

- On a sealed site, one protected job kept a new node out for at least 160 s, where it was ready in 47 s without. That is older than these waits, and was not traced.
- On a sealed site, a job at 235 W over a floor of 229 kept a new node out for all of the 100 s tried. It took 49 s before the waits.
- A new node or a lower rack had a protected job probed at 20% under its draw for about 0.1 s, though its peak fitted. That came with the probe of protected jobs.
