# Grants that bound the draw

All figures are simulated, on seed 1 unless they say otherwise. A name such as `rough/8` means that scenario cut to an eighth.

## The problem

On cards that behave like real ones, splay scored 0.901 where a static cap scored 0.905 and a slow loop with no guarantee 0.961. With slow writes it fell to 0.607. There were three causes.

- A grant bounded the limits, and real cards draw well under their limits, so a tenth of the feed was never used.
- Every change of the level was a write, and a write blocks the card's queue for milliseconds.
- Every job had the same level, though a watt buys much more work in some than in others.

## The bucket

A feed's short-time rating lets the limits exceed the grants, as long as the draw does not for long. Each node keeps a bucket of joules, and its limits may exceed its grant by
E / (e × δ). That factor is the largest for which dE/dt = −E(t − δ) / (e × δ) does not oscillate through zero, so the bucket cannot run out even if the agent dies with its limits up.
The ledger did not change: it still hands out watts that add up to the cap.

The first bucket was wrong in six ways, which the rated fault search found. They are in [the fault search's journal](fault-search.md).

## One ceiling, or a leased one

The alternative was to give every node one fixed ceiling for its limits, ρ times its part of the cap, and lease only the draw. It is in f3ca9a3. Both ran on cuts with one feeder.

| scenario | one ceiling | ceiling that follows the grant |
|---|---|---|
| `rough-surge` | 0.9755 | 0.9758 |
| `halvard-surge` | 0.9828, 1.03 U | 0.9846, 0.50 U |
| `rough-twins` | 0.9693 | 0.9721 |

The ceiling that follows the grant won or tied in all three, and needs no second mechanism for a site with no rating.

## Edge margins from a price, or from a rule

The first design held each step of a limit a fixed number of standard deviations around an edge. The second holds it while the chance of computing, times the speed gained, beats the price of the watts.

| scenario | fixed margins | price |
|---|---|---|
| `halvard/8` | 0.9769 | 0.9767 to 0.9772 |
| `halvard-tight/8` | 0.9194 | 0.9200 |
| `rough/8` | 0.9457 | 0.9457 |

They tie. The price stayed because it has no number that was tuned on one plant. The fixed margins are in 36032d4.

## Shifts

With the market off, `rough-surge` scored 0.9722, and with it on 0.9862. On `halvard`, whose jobs are all alike, it gains nothing, and the probes that learn each curve cost about 0.001.

Wrong guesses:

- The first market believed every learnt curve. A curve that looked straight drew its job's shift to the bound, so doubt now pulls each shift back.
- A job's need was learnt from its draw under its limit. A need that was learnt too low hid its own error, and fell further. No need now counts that is under a draw once seen.
- A lowering was timed as taking no time where the sensor could not show it, so watts were handed on while they were still drawn.
- More leeway for striped jobs gained nothing.

## Writes

A node reports how long it takes to write all its cards once. That one figure smooths the level, coarsens its steps, and bounds the steps at an edge. Coarse steps would make the whole feeder move
in jumps, so each job rounds at its own offset. `rough-slow-writes/8` went from 0.607 at full size to 0.975, at 0.34 writes a card a second.

## What did not help

On `small`, which lost about 0.002 in the rewrite, turning the market off, holding limits later and keeping less of the pool back each moved goodput by under 0.0005. Shaving less gained 0.001 for a
wider swing. Lending less to resting jobs, with a smaller reserve, gained 0.0005 there and up to 0.0008 on `rough/8`, and stayed.
