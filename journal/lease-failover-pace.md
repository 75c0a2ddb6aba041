# How hard does a node fight for its lease?

## The problem

A node must find another controller before its guard starts to lower, which is 145 ms before the lease ends on slow devices. But 50,000
nodes that all ask harder when answers are late turn a short overload into an outage. And each moment without an allocator is a dip,
since nodes stop computing but none starts.

## Options

All figures are simulated. "Burst" is the datagrams that one node sends in the 500 ms after all 7 controllers go silent; it sends 5 normally.

| rule | burst | runs with a lapse, of 500 kills of the primary |
|---|---|---|
| with under 350 ms left, ask everyone every 50 ms | not built: at 25 ms one way a healthy lease is under 350 ms for most of each renewal | |
| when an answer is overdue ask three, every 40 ms; near the end ask everyone (66d773e) | 63 | 0 |
| ask two, and again only if somebody answered; ask everyone only while the limits can still be saved | 30 | 0; kept |

Both had no lapse in any of six settings (one-way delay, actuation, loss): 1/50/0, 1/250/0, 25/120/1%, 25/120/5%, 50/50/0, 50/120/1%.
At 50 ms one way a lease is always near its end, so a node asks everyone about 30 times a second: safe, but a large site should not be
built on such links.

Waiting 250 ms before leaving a primary is longer than needed when the other controllers have lost it too. They say so after four missed
pings, and all name the same standby, so the feeder has one pool again 135 ms after a kill in the model, with no leader at all.

## What the dip really was

The first whole run of `failover` lapsed nothing, yet swung 3.45 MW. We suspected the dead primary's pool. That was about 0.4 MW for a
second. The rest came from what a new allocator did not know:

| cause | effect | mended by |
|---|---|---|
| its line followed a trend that began with one node | up to 18% off a feeder, for minutes | the line keeps what the nodes bring (`internal/power/level`) |
| its demand began from one instant, and shares chased it at a deadband of 2% | 76 recounts for 3 faults | a plain mean at first, and a deadband of 3%: 13 recounts |
| at start-up a feeder with no nodes yet counted as wanting nothing | half of its share gone for 3 s | demand counts only 4 s after the nodes come or go |

With a first mending of all three, three leader faults in 130 s swung 0.82 MW, and the deepest dip was 0.5 MW for 100 ms.
