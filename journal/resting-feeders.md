# Resting feeders

A node is never worse off on its allocation than at its floor, so the cure for every trouble with lending is to stop lending.
A feeder that *rests* has no loans: its primary sends no cover, the pledges run out, and each node takes its whole allocation.
The rule is `judgeLoans` in `internal/power/allocator/silent.go`. A feeder rests when

- its loans cannot cover its silent nodes' peaks,
- the network is too slow for a quarter of it to renew in time,
- most of it is in gangs with a silent node, or
- its server is overloaded.

This replaced the gate's door and evictions, which kept a server alive by leaving some nodes at their floors. `overload.md` describes those.

## Figures

Goodput in the simulator, of one seed each. The first three rows are of a quarter of the full site, whose calm goodput is 0.975.

| fault | before feeders rested | after |
|---|---|---|
| A round trip of 200 ms | 0.62 | 0.954 |
| Overload of 200% to 500% | 0.76 to 0.59 | 0.948 |
| A round trip of 100 ms, on rough cards | not recorded | 0.905 |
| A rolling restart under gangs, at full size (calm: 0.959) | not recorded | 0.948 |

With the whole network out for 10 s, the full site ran at 0.948, the speed of a static split.
The soft landing took its swing in 5 s from 14.6 MW to 6.97 MW. With half of it cut off the swing was 8.67 MW.

Live, 200 nodes went through a blip of 0.6 s and 15 s with no majority. Goodput was 0.968, and the swing was 16% of the cap.
A node that was cut off was within its allocation after 458 ms at the worst.

## Not measured

Not every outage scenario was run at full size on the final code.

## The landing's first moment

Until its pledge ended, a landing node burnt all that it could. On a site of 400 small jobs whose cap does not bind, an outage then made the draw spike. It now burns four times its landing's fill, up to all. Simulated, one seed each:

| site | all | four times the fill |
|---|---|---|
| a cap that does not bind | 6.35 U | 3.00 U |
| a tenth of the brief's site, the network out for 10 s | 845 kW | 849 kW |
| a tenth of `rough`, the same | 96 kW | 95 kW |

Goodput differed by at most 0.0001. No other factor was tried. An independent checker (a model) showed that no test failed if a landing never ended, and `TestTheBallastOfALandingFallsAndGoesOut` now does.

## The rules in detail, as of 0.6.0

A controller or allocator that cannot keep up first tells its nodes to ask less often, which slows their jobs a little. If most of the others have room, they renew its leases and take over its feeders, so one slow machine costs no lease. If that is not enough, it rests one feeder after another, and their nodes ask less often still, until it has kept up for as long as the overload has lasted, between 8 s and two minutes. If even that is too much for it, leases lapse, which delays starts but slows no job further.

A feeder rests if its own loans do not cover its silent nodes' peaks, unless its jobs need loans for the least level and the site has some left for them.
