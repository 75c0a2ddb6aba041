# What a job's failure costs

## The problem

A job of 100,000 accelerators is estimated to fail every 18 minutes (arXiv:2602.00277), so each 11 s of a restart costs one point of goodput. The lab could not see that. A killed job kept all of its work, a restart needed no set-up, and a loss of power ended every rank at once, which told the controllers of it. `tools/gigawatt` switched its nodes off for only one second. An earlier study with `power_off` had found that a giant lost 2 s when its node was off for 1 s, 124 s when it was off for 120 s, and the rest of the run when it stayed off.

This entry adds the measurement, and records the baseline. Nothing in the product has changed.

## How it is modelled

- **A fault breaks the gang, and its ranks then end one by one.** A stop or a `power_off` still ends a whole gang at once, so that scenarios with no such faults keep their records. `tools/digests` shows that only `summary.json` differs, and so does a comparison of `faults-in-churn.json` under splay and `static`. A job that merely shares a lost node is ended in that old way too.
- **Lost work is booked when the fault strikes,** and not when the attempt ends. Otherwise a job that hangs for ever would lose nothing.
- **Attempts are counted by their ranks, apart from the gang.** So one whose last rank never begins has a row, and a rank that outlives its attempt shows as an overlap.
- **`spares` and `stall_after_s` are accepted and reported as having no effect.** Refusing them would have meant a second copy of each scenario, and a run gives the same records with them and without.
- **The comparison policies are told of a crash or a lost node at once.** That flatters them. Their placer first restarted a job in the very instant of its fault, which no record can tell from a fault of the new attempt. It now waits 100 ms.

## The baseline

All figures are simulated, at full length, with one run of seed 1, on the product of 836b4d9a. An independent script recomputed the kept goodput, the times and the kept work from the records, and agreed to the digits shown.

The site has 54 nodes of 4 accelerators under 432 kW. It may swing by 72 kW in a minute, and by 43.2 kW in 5 s. A giant has 168 accelerators, a higher priority, 10 retries, a set-up of 45 s and a checkpoint every 5 s. Nine or ten jobs of one node run beside it, and 44 more arrive later. No job ends by itself. `static` breaks both limits on the swing in every row.

| run | policy | kept goodput | the giant's kept work | restart | slowest job | ballast | swing in a minute |
|---|---|---|---|---|---|---|---|
| 3,420 s with no fault | splay | 0.9332 | 3,183 s | | 0.93 | 7.9% | 40 kW |
| | `static` | 0.9311 | 3,183 s | | 0.92 | | 180 kW |
| a crash at 600 s, a lost node at 1,680 s, a hang at 2,760 s | splay | 0.9326 | **555 s (17%)** | never | 0.16 | 9.4% | 40 kW |
| | `static` | 0.9114 | 1,515 s (48%) | 0.1 s, then never | 0.45 | | 226 kW |
| 900 s, with nodes lost at 300 s and 345 s, and faults of controllers | splay | **0.3246** | 275 s | never | 0.31 | 28.0% | 51 kW |
| | `static` | 0.9141 | 275 s | never | 0.31 | | 219 kW |

A job that never starts again is missed by the later faults. So here is each fault alone, at 300 s of 600, with no queue.

| fault | splay: kept goodput; the giant's kept work; restart | its ballast; swing in 5 s | `static` |
|---|---|---|---|
| none | 0.9023; 560 s | 8.0%; 40.4 kW | 0.8968; 558 s |
| crash | 0.8104; 511 s; 2.6 s | 12.1%; 40.0 kW | 0.8112; 512 s; 0.1 s |
| lost node | 0.3725; 275 s; never | 24.2%; **47.0 kW** | 0.8112; 512 s; 0.1 s |
| hang | 0.3792; 275 s; never | 25.1%; 40.0 kW | 0.3719; 275 s; never |

Two larger sites of 216 nodes, on which the giant has a quarter:

| run | policy | kept goodput | restart | slowest job | ballast | swing in 5 s |
|---|---|---|---|---|---|---|
| a crash and a lost node in 1,500 s, under a grid that allows 17 kW in 5 s, with no battery | splay | 0.7385 | 1.4 s; never | 0.59 | 14.3% | **416 kW** |
| | `static` | 0.8700 | 0.1 s; 0.1 s | 0.87 | | 351 kW |
| `tools/gigawatt -nodes 216 -ramp 140 -apart 15`, with 5 allocators | splay | 0.6745 | never | 0.59 | 15.9% | 102 kW |

One live run of 12 nodes for 80 s had a crash, and a node that came back after 10 s. Its restarts took 1.40 s and 10.49 s, where the simulation of the same file gave 1.38 s and 10.38 s. The job kept 46.6 s of work, against 46.9 s.

## What that shows

1. **The site's kept goodput can hide the worst loss.** We expected it to fall in the run with three faults. It did not, because 42 small jobs had taken the giant's nodes within 1.4 s of its crash, and never gave them back. So the summary also gives each struck job's own kept work, and the verdict on jobs breaks if one with retries never starts again.
2. **With no queue, a crash costs little beyond the job's own set-up:** 49 s, against 46 s under `static`. The restart is quick enough, and what is missing is the hold on the nodes.
3. **A dead node and a hang each cost the rest of the run,** and a quarter of the site's energy is then ballast.
4. **One lost node breaks the limit on 5 s,** by 6 to 9%. The sealed site already uses 93% of that limit, and has no room for a node's whole draw. `power_off` is excused there, which hid this.
