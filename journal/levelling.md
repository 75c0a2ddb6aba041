# Dividing a feeder's watts

**The problem.** On `halvard` a static cap scores 0.948, and no scheme of grants can pass 0.985, because a resting accelerator still holds its floor.
What lies between is lost in hand-overs. All figures are simulated. Most are from one of `halvard`'s eight feeders run alone for 160 s, which takes 4 s and scores within 0.001 of the whole.

## Where the loss goes

Sampling the plant every few milliseconds, at a goodput of 0.9779:

| loss | size | in points of goodput |
|---|---|---|
| watts in transit for one actuation time, 50 ms, at each hand-over | 16 W an accelerator | 0.21 |
| the pool, and changes of level in transit | 12 W | 0.15 |
| limits up before a start or after an end | 14 W | 0.18 |
| jobs computing at their floor after a wrong guess or an empty pool | | 0.21 |
| unequal limits in a gang | 2 W | 0.02 |

The first cannot be had back safely: a raise would have to be written before the lowering that pays for it is known to hold. The third and fourth trade against each other, and come
from the jobs' own 1% jitter, so the hook does not help (0.9767 against 0.9762). That puts the ceiling near 0.981, under the goal of 0.983.

## What was tried

| change | goodput | swing | kept |
|---|---|---|---|
| first version: one step at each edge, the whole mean reserve kept back, one-node jobs giving way to gangs | 0.9753 | 0.49 U | |
| nobody gives way, less kept back, limits held longer | 0.9779 | 0.53 U | yes |
| one-node jobs left 0.1 or 0.25 under the level when the pool is low | 0.9765, 0.9759 | 0.68, 0.71 U | no |
| two steps at each edge | 0.9788 | 0.46 U | yes |
| three steps | 0.9789 | 0.48 U | no: half as many requests again for nothing |
| planning over 200 or 400 ms instead of 100 | −0.0001, −0.0010 | worse | no |
| the line at −0.4, 0 and +0.5 deviations (two seeds) | 0.9782, 0.9784, 0.9785 | 0.48, 0.52, 0.61 U | −0.3 |
| handing back every small lowering at once | +0.0002 | same | no: more requests |
| asking for watts that might still be falling, by the agent's own estimate | −0.001 to −0.003 | worse | no |

Letting one-node jobs give way was a wrong guess. Speed is nearly linear up there, so it looked free, but the watts that they went without sat in the pool.
A last sweep of 22 settings around the defaults moved no result by more than 0.001.

## The swing against goodput

The goal for the swing on `halvard` is 0.33 MW. A lower line leaves watts to fill the dips with. On the whole site, for 180 s:

| line under the mean by | 0 | 0.3% | 0.6% | 1.2% | 2.4% |
|---|---|---|---|---|---|
| goodput | 0.9785 | 0.9784 | 0.9781 | 0.9772 | 0.9752 |
| swing, MW | 0.66 | 0.57 | 0.47 | 0.38 | 0.42 |

It levels off above the goal, where what is left is the jobs' own jitter, which no forecast sees. Goodput comes first, so the line stays near 0.3%.

## Flat grants against a schedule

Commit `ab00294` has grants that carry every raise due before the next renewal, so that a predicted edge needs no request of its own. A schedule cannot safely count on
hand-backs that have not happened, so its watts leave the pool half a renewal early on average. Two seeds each:

| link and device | flat, asked just ahead | schedule |
|---|---|---|
| 0.5 ms | 0.9784 | 0.9756 |
| 20 ms, 1% loss | 0.9756 | 0.9732 |
| 20 ms, 8% loss | 0.9747 | 0.9721 |
| 60 ms, 1% loss | 0.9711 | 0.9697 |
| 200 ms actuation | 0.9708 | 0.9686 |

The gap narrows on slow links and never closes: a flat grant is asked for a measured round trip ahead, and a lost request is repeated. Flat grants stayed.

## Swings that the sensors cannot see

Under a slack cap, 150 jobs with faint swings or averaging sensors showed no rhythm, nothing levelled them, and chance alone took them to 3.2 to 3.4 U.
Clipping such jobs by 5% while their rhythm was unknown made one file worse, at 5.0 U: the clip made the rhythm visible, which lifted the clip, and all jobs flapped together.
The clip now stays until the swing is known to stand out in the watts. At 2% of peak it gives 1.8 to 2.0 U for half a point of goodput; 4% and 6% cost more and gain little.

## Gangs

A gang moves at its slowest member's speed, and each member guesses alone. That failed four ways.

1. **Members held each other down.** One that drew less than its limit took that for the job's need. With 103 members there was always one who believed it, and a giant ran at 0.71.
   Members now keep 8% of room, so the gang climbs out geometrically.
2. **One member's error taught the others a false rhythm.** A gang held at its floor looked like an exchange. That was mended in the estimator. Making gangs wait to see each end helped
   before that (0.9475 to 0.9574 on fast jobs) and not after, so it went. Resting a fifth above the exchange's draw stayed: 0.9468 to 0.9529 where the exchange draws more than the floor.
3. **A striped giant ran at the lowest of eight levels.** Giving it the site's mean in every feeder took `giants` from 0.9733 to 0.9747. Where one job is two thirds of the site it cost 0.7 points,
   so the leeway shrinks to nothing as such jobs reach half of a feeder.
4. **Handing back can lose.** Seven jobs of 512 accelerators with periods under 2 s and 5% jitter scored 0.862, against 0.898 for a static cap. A rest now has to outlast a multiple of
   its edges' errors that grows with the gang (0.892), room is made 40 ms sooner for a striped job (0.896), and a gang's margins are twice as wide (0.902).

The swing on `giants` was 5.2 MW at first. Four steps at a giant's edges and the mends above brought it to 3.2 to 3.6 MW. What was left came when all three giants rested together and
everybody else was already at peak. Lowering the lines by 0.25 and 0.4 of the aim gave worst swings of 2.85 and 2.32 MW over three seeds, for 0.13 and 0.24 points. The product uses 0.3.
Full runs of more seeds still reached 3.5 to 3.7 MW, when two giants' edges fell together and their members disagreed on the instant by 100 ms. More spare watts, making room sooner and
expecting less of a giant's last steps did nothing for that. Running the giants under the level did, since it shrinks the edge itself. Worst of five seeds:

| giants under the level by | 0 | 0.08 | 0.13, kept | 0.18 |
|---|---|---|---|---|
| swing, MW | 3.67 | 3.21 | 2.73 | 2.25 |
| goodput | 0.9710 | 0.9707 | 0.9701 | 0.9687 |

On a site a tenth of the size the same rule left 9% of the draw spare, so it now applies only where it is cheap.

## The rules in detail, as of 0.6.0

Each feeder first gets what its jobs need for the least level, unless another's have a higher power priority.

A job that is found to be 0.06 slower than the mean gets no less than the level.
