# A job's work was taken for ballast in a narrow corridor

**Found by** a live run of 125,000 standing nodes on a simulated plant. The status gave 185 to 283 MW of ballast where the plant burnt 74 to 100 MW, and 82 against 31 before the giant had started. The draw itself was right. It is mended for jobs of one node, and is open for gangs.

All figures below are simulated, on the rough cards of `tools/gigawatt`.

**Wrong guesses.** Standing nodes, the giant's start and the site's size were suspected. None matters: 36 nodes that do not stand show 47 kW against 14 kW before any giant starts.

**Cause.** While a sealed site rises, its corridor has almost no width. A typical card had a limit of 1,255 W and a least draw of 1,243 W, and read about 1,250 W whether its job computed or rested. Only the throttle flag tells those apart. A limit holds back only the card that needs the most watts, and the job's other cards keep its pace with no flag. The agent heeded only the flag of the task's first card, and took all else for a rest under ballast. It did not heed even that flag if the limit was over 1.1 times the least draw. The tests that compared the estimate with the truth in `burnt_test.go` have cards that are all alike, on sites that are not sealed.

**What rests on the estimate.** The site's ballast and its history, metrics and alert do, and so do a job's shown draw and its bill. The ending of hangs does not, since a lull keeps levels of its own. A job's `stalled` and `idle` reasons use its shown draw.

**Fix.** On a sealed site, all of a task's readings count as its own while any of its cards is throttled, or while its cards together read more than their least draws explain. The rhythm and the corridor are told what they were before.

| 16 nodes, from 80 to 120 s | true ballast | shown before | shown now | jobs' shown draw, before and now |
|---|---|---|---|---|
| jobs of one node | 7.5% | 17.3% | 5.6% | 82% and 103% of the truth |
| the same on standing nodes | 7.5% | 17.7% | 6.0% | 82% and 103% |
| gangs of 8 nodes | 9.3% | 28.4% | 28.3% | 85% and 85% |
| gangs of 8 nodes, stalled | 32.6% | 31.4% | 31.4% | 105% and 105% |
| jobs of one node, stalled | 28.6% | 23.7% | 23.7% | 117% and 117% |

The error that is left for a working job of one node has the other sign. A card that keeps another's pace burns a little even while it computes, and no reading shows that.

**Each change by itself,** on 36 nodes with jobs of one node. Heeding every card's flag where the least draw hides the job took 48.7 kW to 13.8 kW, against a true 17.1 kW. It left 41.3 kW against 24.5 kW once the corridor had widened. Heeding the flags at any width, and adding the cards' readings, took that to 18 kW. Adding the readings is what helps gangs in a wider corridor: the mixed site at its level went from about 26 kW to 20 kW, against 22 kW, as the margin went from 6% to 4%. The margin is now 5% for four cards.

**What failed.**

- The first version put the correction into `Mistaken`. The node's reported draw is the sum of its jobs' draws and its ballast, each rounded, so it moved by a few watts and changed the records' digests. `Overlooked` is kept out of that sum.
- A gang has one flagged card among all its nodes, so its other nodes have no evidence at all. We tried having such a node assume that the job computes for three quarters of the time. For working gangs that gave 18.3 kW against a true 19.3 kW, where the product gives 70 kW. For stalled gangs it gave 15.5 kW against a true 62.2 kW. That bills a stalled job for ballast, and hides the burning just when the operator needs to see it, so it was dropped.

**The records.** Six simulated runs kept every byte of their records, three published scenarios among them. A seventh, of 108 standing nodes, kept all but `leader_expected_w`, which moved by under 1% for a minute. We did not trace that. The likely route is that the leader compares a gang's meters before it stores the gang's measured need, so a truer meter can change what is stored.

**Still open.**

- A gang's work is taken for ballast while the corridor is narrower than about a tenth of the limit. That is most of the live run's error. The flagged node knows when the gang computes, so the remedy is for each meter to carry the energy that it could not attribute and the time that it saw work, and for the leader to join the ranks as it does for hangs. That needs new fields on the wire, and was not tried.
- A job whose exchanges have always been covered has never shown what it draws at rest. Its rest was taken for about 590 W where it was 500 W, so it is billed too much in a stall. This was so before the fix.

**Tests.** `TestBallastIsToldFromWorkInANarrowCorridor` fails without the fix. `TestBallastIsToldFromAGangsWorkInANarrowCorridor` and `TestBallastIsToldFromARestThatWasNeverSeen` are expected to fail.
