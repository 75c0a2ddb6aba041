# A large job that started beside small ones broke the swing

**Found by** a run of 1,000 generated sites, by a model (seed 700592). All figures are simulated.

**How it showed.** A job of 32 or 64 accelerators that swings by a quarter of its draw started beside 32 small jobs. The draw rose by 3.8 to 4.2 U at once, and by 4.0 to 4.4 U on rough accelerators.

**Causes.** There were three.

1. The budget for starts takes every job to swing from floor to peak while few have shown a swing, so that an empty site can fill. "Few" went by the squares of the jobs' sizes, so one large newcomer made a full site pass for an empty one.
2. The leader took the newcomer to be like the others until its telemetry showed it, and the band kept that budget for the minute. Beside jobs that swing widely, it was far too wide.
3. A new job is probed at its peak for a moment while the others are lowered to make room. Their limits act a renewal apart, so a large job's probe made a spike of 23 kW and then a dip of 20 kW, in a band of 14 kW.

**Fix.** The leader tells the feeders what part of the site's jobs have shown a swing, by count, and they go by the higher of the two parts. Its budget for starts is no wider than the feeders' own. A job whose limits range by more than about 0.6 of the budget is not probed as it starts. It gets its turns once it has shown an exchange, when it can rise by no more than its own swing. The same sites now swing by 1.6 to 2.6 U.

**Cost.** A large job is held to the budget of the others until it shows an exchange, and they share the lower level with it. A job whose exchange draws under that level loses part of one cycle. A gentle one takes minutes to reach full speed: the sites above lost from 0.005 to 0.035 of their goodput over the one to four minutes after the start, and a rough site whose newcomer was 0.6 of it lost 0.19. A feeder's summary has two new fields at its end, and the leader's advice has one. Under a leader of the last release, the feeders go by the sizes as before.

An independent tester (a model) found the cost to be wider. On real processes, one job of one accelerator held a newcomer of 64, which swung by 55% of its peak, at half speed for about three minutes, with 87% of the budget unused. One shown job of two counts as a site that is wholly known. Letting the count speak only once several jobs have shown a swing would cure that, and let a gentle newcomer break the promise there again. The promise was put first, and `TestOneSmallJobDoesNotSlowALargeOneThatSwingsWidely` is expected to fail.

A developer (a model) then built that cure, and a milder one. The table gives the swing of a newcomer of 64 accelerators beside one small job, by what it draws as it computes and as it exchanges.

| | 2,000 and 900 W | its site's goodput | 1,700 and 1,300 W | 2,000 and 1,700 W | 2,000 and 1,800 W |
|---|---|---|---|---|---|
| as it is | 0.39 U | 0.18 | 1.12 U | 1.56 U | 2.36 U |
| the count speaks only from several jobs | 1.57 U | 0.39 | 3.55 U | 5.73 U | 8.56 U |
| the newcomer is taken to swing by a quarter of its range | 1.57 U | 0.34 | 2.22 U | 3.18 U | 4.78 U |

Neither was kept, since each buys speed with a broken promise. No other can do better. The first job and the last draw the same under any limit of up to 900 W, so nothing tells them apart until the limit is past that. From an idle draw of 300 W, that is a rise of 600 W, which is the whole 3 U of the last job, and more than that of any gentler one. So a controller that lets the first show its swing within a minute of its start breaks the promise for such a job.

**What failed.** Mending the first two causes alone left 3.3 U.

**What is left.** A job whose rise from idle to its floor is over the budget by itself cannot be helped, and a large sweep beside a few jobs still makes the site pass for an empty one. Both are [the first gentle jobs](../swings-that-stay-open.md).

**Tests.** `TestALargeJobThatStartsBesideSmallOnesKeepsTheSwing` and `TestALargeGentleJobReachesFullSpeedBesideSmallOnes` in `internal/lab/sim`.
