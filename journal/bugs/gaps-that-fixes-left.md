# Gaps that fixes left

Several entries end with a case that their fix does not cover. A developer (a model) went through them. The tests named here are expected to fail. They use stand-ins for the other parts, and no further fix was built.

| case | why it is open | test |
|---|---|---|
| [Two leaking accounts](no-process-ids.md) | Only a cgroup bounds their sum. | `TestTwoAccountsCannotTakeEveryProcessID` |

## Two generated sites

Both have causes that the known issues list. The figures are simulated.

- Seed 700112 swings by 3.45 U, and by 2.30 U without its stall. Its jobs have cycles of 0.74 s and its accelerators act within 64 ms, so the known issue no longer speaks of half a second or of slow accelerators.
- Seed 700869 swings by 3.11 U, and by 2.28 U if its two kinds of largest job do not dip while they compute. At 100 s the leader takes U for 16.9 kW with those dips and 15.3 kW without, where it is 16.0 kW. The site also holds, at 2.81 U, if its sweep does not start in step.

## The test of an old job's limit

[That fix](old-job-outlives-its-limit.md) left its scenario with only a test of the runner. `TestUpgradeAfterALongOutageKeepsAnOldJobsLimit` runs it on real processes, from the last release. It waits out the 95 s of the outage, so only `.ci/upgrade` runs it.

## A later sample

At dd84d55, 2 of 1,000 fresh sites broke the swing by splay's own verdict: seed 702455 at 3.08 U, which has a sweep in step with cycles of half a second, and seed 702316 at 3.19 U, which the referee passes at 2.26 U. Both were [traced later](../swings-that-stay-open.md#generated-sites). The figures are simulated.
