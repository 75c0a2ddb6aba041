# "Met" and "in force" were said beside cards that had not been tested

**Found by** independent testers (models), from what [two](a-curtailment-is-met-beside-deaf-cards.md) [entries](a-sealed-site-confirmed-a-cut-with-no-card-tested.md) admitted. On real processes with mock cards, a curtailment was met after 298 s beside resting cards that ignored their limits, and the draw was then 12.4 kW under 11 kW. The other figures here are simulated.

Three exceptions let a card count as tested though nothing had tested it.

## After five minutes

A curtailment took resting cards to obey after five minutes, so that an idle session would not page for hours. But the time that has passed says nothing of a card. **The wait now has no end**, as a cut's never had.

The cost is the one that was feared. An idle session whose cards once worked keeps a curtailment unmet if there is no room for their peaks, and the alert fires until it computes or ends. No job is slowed or stopped for that, and `splay curtail` gives the watts in doubt.

## Beneath a named limit

Such a curtailment did not wait at all. At format 6 the applier begins a wait as the limit takes the last step of its ramp, and the leader's `Fit` ends it once the limit has room for the nodes that still have unseen cards.

It is not one of the limit's ordinary trials. Those hold back new floors and the standing figure, and have every node probe at once. To begin at every step was also rejected on paper: each would make all the site's cards unseen again, so no other cut could be confirmed during a ramp.

| an order with no notice, on eight nodes | met after |
|---|---|
| the jobs work | 1.8 s |
| they stall, and their peaks fit | 1.8 s |
| they stall for 12 s more, with or without a new leader or new agents | 13.1 s |

An order with a ramp is met when it is due if the jobs work, since the last step comes early.

## With no throttle flags, on a sealed site

Ballast can hide a job as it stalls. If it stalls at about the new limit, the reading that then appears looks like a job which that limit holds. Two rules were fooled.

- **Any hidden reading counted as a move of the draw.** To count none had held a sound site's cut for over six minutes. But a hidden reading bounds the job's own draw from above. So a later reading that is distinctly higher is a real rise, which a job in its cycles shows and a stalled one does not. Only that counts now.
- **A fall to a probe's limit counted.** If ballast hid the fall, a second probe now goes a fifth lower, where a stalled job on a deaf card does not follow. Near the floor there is no room for one, and the first fall still counts.

| from the cut to its confirmation, with sound cards and no flags | before | after |
|---|---|---|
| a wide corridor | 1.6 s | 2.0 s |
| one of 27% of the cap | 62 s | 64 s |
| one of 3% | 148 s | 236 s |

Cards with flags take as long as before. A simulated deaf card burns no ballast, so these two rules are tested on readings alone, and were not run on real processes.

**Tests.** `TestACurtailmentWaitsForStalledJobs`, `TestANamedLimitsCurtailmentWaitsForStalledJobs`, `TestANamedLimitsRampWaitsForJobsThatStallInIt`, `TestADrawAtTheLimitTestsItOnlyIfItHasRisenFromWhatBallastHid` and `TestAFallThatBallastHidIsProbedAgainWhereThereAreNoFlags`.
