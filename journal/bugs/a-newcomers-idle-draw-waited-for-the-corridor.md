# A newcomer's idle draw stayed over a sealed site's cap

**Found by** an independent tester (a model). [Two attempts](a-newcomers-idle-draw-passed-a-cap-shown-in-force.md) had left it as a known issue. All figures are simulated.

**Cause.** A sealed site made room for a new machine only at the corridor's pace, though the machine was on and drawing. The known issue said 10 to 20 s. On sites of one or two feeders and a tighter budget it took over a minute.

**A third attempt** made the enrolment a cut of the idle draw wherever that is within the budget. The machine idles at 2.4 kW. Each row is twelve runs, of a giant and of scattered jobs.

| budget | longest wait for room, by steps | as a cut | highest swing by steps, of the budget | as a cut | goodput by steps | as a cut |
|---|---|---|---|---|---|---|
| 3 kW | over 60 s | 0.9 s | 0.97 | **1.29, and five runs passed it** | 0.915 | 0.913 |
| 4.8 kW | over 60 s | 0.9 s | 0.98 | 0.99 | 0.921 | 0.920 |
| 6 kW | 23 s | 0.9 s | 0.98 | 0.97 | 0.924 | 0.924 |

So the second attempt's finding, that any draw under the budget will do, was wrong. One site with an outage cap also swung by 1.01 of its budget after the cut. That was not traced, but least draws rest on the shares there.

**Fix.** At format 6 the enrolment is a cut while all the waiting machines together idle at no more than half of the budget, and the site has no grid's limit, outage cap or curtailment.

**What it costs.** Like any cut it goes around the corridor's ledger, so the budget is then kept by this margin and not by proof. We put the cap first, as everywhere else.

**Still open.** The other sites step down as before. A grid's limit is somebody else's, and a cut could pass it. `TestACapMakesRoomForANewcomersIdleDrawAtOnceUnderAGridsLimit` shows that.

**Test.** `TestAStandingCapMakesRoomForANewcomersIdleDrawAtOnce`.
