# Idle nodes lend their floors

**Problem.** A floor is the whole stated base and every card at its lowest limit: 4,680 W on a node that idles under 2,000 W. With 15% of the nodes idle, that kept 8% of the cap from anybody. A study that emulated a lower floor by raising the cap found 7.3 to 7.8% more cards, and 14% if those nodes were off. It expected a real one to pay a recount at every start. All figures here are simulated.

## Options

| design | why or why not |
|---|---|
| Lower the floor in the log, and raise it before a start. | Each start on an idle node waits 1 to 2 s for a recount. A stock of woken nodes hides that for small jobs only. Restores, wiring and ratings would all meet floors that move. Not built. |
| Let a pool go negative by what idle nodes have pledged. | A standby's pool starts empty, and it cannot know the dead primary's overdraft. Unsafe on paper. |
| Let a node hand back more than it was given. | A cover must then assume that every unpledged node has done so, and a lapse mints watts. Not built. |
| **Mint the gaps, and count each session from under the floor.** | It is the protocol of pledges with another zero, so its proof carries over. Chosen: `lease/gap.go`. |

The useful surprise was that the minted sum may be any number. A cover owes all of it, less what pledged nodes have said, so enrolments and removals need no handshake.

The price is that whole floors must still fit the cap, and that an outage gains nothing from idle nodes. A machine that is off cannot pledge, and anybody might boot it. So it keeps its floor unless the operator locks it out, which is the first design, where minutes of booting hide the recount.

## Each lever by itself

The jobs' mean speed on the mixed site with meters and a rating of 1.25x10s, on seeds 1 and 2. The swing was 1.3 to 2.0 U and the ballast none throughout.

| | at 1.70 | at 1.80 | slowest job at 1.80 | draw ÷ cap at 1.80 |
|---|---|---|---|---|
| Idle nodes lend, before there were meters (one seed) | 0.892 | | | |
| Idle nodes lend | 0.965 | 0.921 | 0.71 | 0.91 |
| and nodes with light jobs lend | 0.967 | 0.921 | 0.70 | 0.91 |
| or the draw's target counts idle nodes at their grants | | 0.921 | 0.74 | 0.91 |
| **both** | | 0.944 | 0.70 | 0.94 |
| both, and every node lends in each rest | | 0.948 | 0.81 | 0.94 |

I guessed that light nodes were the next loss, built that, and gained nothing. I then guessed at the rating's ratio, but 2x3s gave the same 0.921. Printing the leveller's bounds showed two limits at the same height. The target had credit for 147 of the 216 kW of base that were not drawn, and what it lacked was about the idle nodes' part. Each change is worthless without the other.

Lending in every rest was a trial of three lines, and was not kept. It puts every node of a site under its floor in each cycle, for 0.4 points.

Dividing the gaps among the feeders along with the cap gave 0.948 on eight feeders at 1.52, and so did leaving them out. It also cut the allocation of a half-idle feeder to nothing, so it went.

**What is left** at 1.80 is 6% of the cap. By arithmetic, about half is the meters' stated error, and the rest is light nodes' floors beyond the rating's ratio and the margin in `node_idle_w`.

## Starts

With 267 starts under a cap that binds, the median wait went from 59 to 62 ms, and the 90th percentile from 0.10 to 0.24 s. The gap goes out in the answer that carries the job, if the pool has it.

## What the search found

`TestVacantSearch` failed on 11 of its first 12 seeds, because a node that moved to another server forgot where its watts counted from. It also found ballast that stayed on when an agent took no step for longer than a reading lasts, which had been harmless inside a whole floor. It did not find that the API raised every grant to the floor. The first run on real processes did.

An independent tester (a model) then found that agents with simulated cards started jobs before they held the gap, which took a site 5% over its cap for up to 54 ms. Their stand-in for the runner said of any job that it did not know that it was waiting to begin, and the agent lets such a task through as one that it was given before. The simulator has no such stand-in, and my test on real processes had read only the grants. `TestAJobWaitsUntilItsIdleNodeHasItsFloorBack` now checks the start itself.

## The rules in detail, as of 0.6.0

Under a surge rating of more than about 3 s, a node whose idle draw is stated also lends while its jobs are light, as much as the rating covers. It keeps enough of the rating unspent to draw its whole floor until it has that back.

A node that has lent its floor burns ballast only where the jobs have all the watts that they can use.
