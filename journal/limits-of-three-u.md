# What follows from the formula of the swing

The promise is that, in every window of 60 s, the highest draw less the lowest is under 3 U, where U² is the sum of the running jobs' squared swings at its highest in the window. This entry proves that some known issues cannot be mended, so that nobody patches them again. A model wrote the proofs. [Under challenge](limits-under-challenge.md), only section 6 and the first row of section 2 stood, and the other rows stay known issues. Narrower rows from sections 1 and 3 stood later.

**What a scheduler can do.** It can delay a start, but an acknowledged job must run in the end. It can set a limit, but none under the floor. It can set a least draw. It sees the draws, the throttle flags and a job's size. It is not told how long a job will run, nor what the job would draw under a higher limit, nor, without a hook, which phase is the exchange.

The proofs use one device. If two sites have shown the scheduler the same readings, it has done the same on both. It must then be right on both.

Figures are for the default accelerator, which idles at 300 W, and has a floor of 600 W and a peak of 2 kW.

## 1. Work ends, and nothing replaces it

`TestJobsThatEndWithNoneQueuedKeepTheSwing`

**Claim.** A scheduler that lets N equal jobs draw d each over idle, with N d > 3 √N s, must break the promise on some site or burn for ever.

**Proof.** Nothing shows when a job will end, so take the site on which all N end at an instant t, and no job follows. The window that ends a moment after t + 60 s, and every later one, has no job, so its U is 0 and the draw must not move. The window from just before t allows a fall of under 3 √N s. The windows overlap, so the draw stays for ever more than N d − 3 √N s over idle. That is ballast. ∎

With the default jobs, d is about 1,300 W and s is 1,500 W for each accelerator, so this holds from N = 12. At their floors d is at least 200 W, and it holds from N = 507.

**If a few jobs are left,** with a budget B, the promise can be kept. The price is in section 2. splay does not pay it when no job waits: it lets that fall through, and names it. Where ballast is already lit, it keeps [the ended jobs' budget](ballast-that-holds-a-fall.md).

## 2. Ballast for a job that cannot start

`TestNothingIsBurntForAJobThatWaitsForTheWholeSite`, `TestJobsThatWaitForTheirUsersQuotaDoNotContend`

**Claim.** When jobs end and those that wait cannot start, a scheduler must either burn or break the promise. The rows ask for both.

**Proof.** Let the jobs' own draw fall by F within a minute, and let nothing be able to start: the large job lacks accelerators, or the user lacks quota. Let B₀ be the budget of the windows that hold the ended jobs, and B that of the later ones. The jobs that are left are at full speed, so only ballast can add to their draw. A minute after the fall began, at least F − B₀ of ballast burns. It falls by at most B₀ in the next minute, and by B in each one after that. So with G = F − 2 B₀, it burns at least about G² ÷ 2B watt-minutes, which has no bound as B goes to 0. ∎

In the first test F is about 200 kW and B₀ is 80 kW, so over 100 kW must burn as the last of those jobs end, and the test allows 1% of the energy. The scheduler cannot have spread the ends out, since it did not know that they were near, and slowing every site's jobs in case is what section 1 rules out.

**What is not proven.** The second test asks only that such jobs do not count as waiting. That gives up the promise there, as splay does when nothing waits. splay chooses the promise. c1e6f162 has the last design below, which was taken out because it broke a swing that had held. On 80 simulated nodes, with one user at her quota:

| what counts as waiting | her own sweep ends within a second | another user's 60 jobs end |
|---|---|---|
| up to her whole quota (chosen) | 2.4 to 2.6 U | 2.5 U, with 11.5% ballast |
| only what is left of her quota | 4.7 to 5.5 U, since the feeders are told too late | not run |
| the first, until ends that nothing replaces come to one U, and then the second | 2.4 U | 5.6 U, with 0.05% ballast |

## 3. The first jobs on an empty site

`TestTheFirstGentleJobsOnAnEmptySiteKeepTheSwing`

**Claim.** No scheduler that runs jobs keeps the promise for all first jobs, and none that raises a limit keeps it for all of those for which it could be kept.

**Proof.** Assume that a job counts as running only once its processes may draw, so that none is held at its barrier while ballast rises. While no job runs, U is 0, so the draw cannot move in any window that ends before the first start. The window that ends just after that start therefore holds the whole rise from idle, which is at least 300 W for each accelerator if the job's draw is over the floor. If k equal jobs of n accelerators start, that is 300 k n W, against 3 √k n σ for a swing of σ on each accelerator. For σ ≤ 100 W this fails for every k. Ballast that is lit within that minute only moves the rise, and ballast that is lit earlier moves the draw while U is 0.

Now take σ over 100 W. Under a limit that is below a job's exchange, both phases draw the limit and are flagged as throttled, so jobs of every σ look alike until the limit passes their exchange. A first minute's rise of ρ for each accelerator, with ρ over 300 W and ρ + 300 W under the exchange, breaks the promise for the job whose σ is ρ ÷ 3, for which it could have been kept. ∎

A scheduler could be safe for every σ above some least one, by rising 3 σ a minute. [That was tried](swings-that-stay-open.md), and cost ordinary sites 0.09 of their goodput over five minutes.

## 4. A large newcomer beside a few small jobs

`TestOneSmallJobDoesNotSlowALargeOneThatSwingsWidely`

**Claim.** A scheduler that keeps the promise wherever it can be kept must be slow here.

**Proof.** One accelerator runs a job with a swing of 1,500 W, so 3 U is 4.5 kW. The newcomer has 64 accelerators, computes at 2 kW and exchanges at 900 W. Its twin draws 2 kW in both phases, and adds nothing to U. The promise can be kept for the twin, by raising ballast and then the limits by 4.5 kW a minute. The two look alike until their limits pass 900 W, which is 38 kW over idle. So the scheduler takes over eight minutes to get there for both, and meanwhile the newcomer waits, or runs at under 0.65 of its speed. The test asks for 0.9 within one minute. ∎

A hook does not help, since it tells when the exchange is, and not what it would draw. A job that stated its swing when it was submitted would.

## 5. Dips in the compute phase

`TestJobsThatDipWhileTheyComputeKeepTheSwing`

**Claim.** Without a hook, no scheduler keeps the promise on all such sites unless it flattens every site's draw entirely.

**Proof.** U goes by the exchange. Take any job that goes between 2,000 W and 500 W. Its twin has the same trace, but the 500 W is a dip within its compute phase, and its exchange is a moment at 2,000 − ε W that is lost in the sensors' noise. The twin's U is as small as we like. So on every site, the draw would have to be held within 3 √N ε. That takes a least draw equal to the limit on every accelerator, which burns the whole of every exchange, or limits as low as the exchange. ∎

The test's own job has a visible third level, and a rule that took the shallowest visible step for the exchange would pass it. That would mend the test and not its kind, and would make healthy sites burn, since real jobs have shallow steps.

## 6. A first shared pause, with no ballast

`TestTheFirstSharedPausesKeepTheSwingWithoutBallast`

**Claim.** Without ballast, the promise can be kept only by running all jobs near their exchange's draw all the time, and on large sites not even so.

**Proof.** Nothing shows that a stall is about to begin, so take the site on which it begins now and lasts for a cycle. Every job comes to draw its exchange's r, and no limit can raise a draw. So the mean draw of N running jobs must always be within 3 √N s of N r, which is 3 s ÷ √N for each. With 80 default jobs that is a mean of 1,003 W, where they want about 1,590 W. With 3,000 it is 582 W. A job that computes at its floor for nine tenths of the time has a mean of 590 W, so no limits suffice. Running fewer jobs at once does suffice, and leaves the site idle. ∎

## 7. A fall that ballast holds, with few jobs left

`TestBallastThatHoldsAFallKeepsTheThreeUThatIsLeft`

**Claim.** No scheduler both puts such ballast out in a bounded time and keeps 3 U.

**Proof.** By section 2, G = F − 2 B₀ of ballast still burns when the windows cease to hold the ended jobs, and it can then fall by B in a minute. That takes G ÷ B minutes, and the job that is left may swing as little as we like. So any bound on the time is passed on some site. ∎

That covers the cancelled queue and the emptied feeder. The other triggers are the dip as the last large job ends. The window that begins an instant after that end has the budget B, and the dip and its return lie in it. Whatever the job drew above its least draw is gone before any write can act. But the draw need not return, so I have **no proof** for those: a scheduler that let the dip stand would keep the promise if the dip fitted the earlier budget. [An attempt at that](bugs/stand-ins-were-burnt-twice.md) mended one site and broke two.

## Not proven

Four rows are of changes that are quicker than feedback: ends in one instant, brief dips, and the stall or the checkpoint of very quick jobs. Until a reading and a write have passed, only least draws that are already in force can help. But for a job whose edges are foreseen, a least draw that follows its compute phase burns almost nothing, so I have no proof that these must cost energy. They are not the formula's limits, and stay open.

## Second proofs

These answer the designs of [the challenge](limits-under-challenge.md). Only the one on quotas [stood](limits-under-challenge.md#three-second-proofs-of-the-swing).

### The last jobs end

`TestJobsThatEndWithNoneQueuedKeepTheSwing`, `TestBallastThatHoldsAFallKeepsTheThreeUThatIsLeft`

The challenge to both was to hold the fall, and to come down by whatever 3 U is left, since no promise bounds the energy or the time.

**Claim.** That design does not keep the promise either.

**Proof.** Let a job of large swing s end at an instant t that nothing foretells, and leave jobs whose 3 U is B. The window that begins just after t has the budget B. No write acts for some time after t, so in that time the job's accelerators draw the least draws that they had at t. The draw must then stay within B of that level. That level must in turn be within the old budget of the minute's highest. So far a scheduler can comply, by letting the first fall stand and then holding still. But to hold still is to keep ballast steady to within B, and to come down is to move it by less than B. Ballast is set in whole watts, and a card follows it only roughly. B can be smaller than either, since the job that is left may swing as little as we like, and with no job left B is 0. No swing is *under* 0. ∎

Even on perfect cards, an emptied site would have to draw what its last jobs drew for ever. That is the choice between burning and breaking that [stood](limits-under-challenge.md#the-proofs-that-stood) for a large job that waits, and here the burning has no end.

**What this does not cover.** Where many jobs are left, ballast can hold the fall. splay does that if jobs wait or the operator has set a budget, and otherwise saves the energy, which was a fifth of a quarter of an hour's on the test's site. Three of the second test's five cases are dips of 3.3 to 3.9 U at the last large job's end, with a B of several kilowatts. Those are no limit, and [four changes](handing-over-an-ended-job.md#what-failed) did not mend them.

### Jobs wait for a quota

`TestJobsThatWaitForTheirUsersQuotaDoNotContend`

The challenge was to run those jobs over the quota, in place of the ballast.

**Claim.** A scheduler that keeps quotas must burn here, or break the promise.

**Proof.** Let one user hold their whole quota with a long job, and have more queued. Let the other users' jobs end, with a fall of over 3 U, and have none queued. The long job is at full speed, so it can draw no more. The only other work is that user's, and a user never holds more than the quota. So nothing but ballast can add to the draw. ∎

To pass the quota takes away what the operator asked for, which the challenge's own rule does not count as a design. Nor would it be enough. The queued jobs may not be preemptible, so the quota would stay broken for as long as they ran, or they may each need more accelerators than are free. The ballast cannot be less either: the feeder burns only what lifts the draw to the band's bottom, whatever the number of places that the leader counts. Counting fewer places lets the rest of the fall through, which is the 5.6 U of section 2.

### A job that nobody has seen run

`TestTheFirstGentleJobsOnAnEmptySiteKeepTheSwing`, `TestOneSmallJobDoesNotSlowALargeOneThatSwingsWidely`

The challenge had four designs.

- **A standing draw on the empty site.** It must be lit at some time. A new site has never run a job, so its U has always been 0, and lighting it breaks the promise. The first job that swings by under a third of its rise to the floor therefore breaks it under any scheduler.
- **Raise one card's limit.** A gang moves at its slowest card's speed, so [that shows no swing](price-of-each-open-swing.md#one-cards-limit-does-not-show-a-newcomers-swing).
- **Remember the swing.** Every job has a first run, and the same command can swing otherwise on other data.
- **Have the job state its swing.** Before its first run its owner does not know that. A figure that is too high shows as such only once the limit has passed the exchange, when the rise has happened. So the twins of section 4 may both state the wide swing, and the scheduler is where it was.

So for such a job the twins stand, and a scheduler is either slow for the wide one or breaks the promise for the gentle one. On any one site it must have one of these two rows. splay is slow where other jobs have shown a swing, and quick on an empty site.

**What this does not cover.** The first test's jobs swing by 200 W, and a ramp of one job and 300 W a minute would keep the promise for them. That would turn the first row into the second for every site's first jobs, and leave the first for jobs under 100 W.
