# The filler gives a card back, and so fills no exchange

Every figure here is of a model or of the simulator. None of this has run on a real card.

## The problem

An accelerator with no power floor in its hardware burns ballast by a filler: a useless kernel of another process. A card never runs two processes' kernels together. It gives them turns, of about 2 ms by published accounts. A study (by a model) ran the filler's own code against a model of such a card, with a job that computes for 1.45 s and exchanges for 0.55 s. Each cell is how much longer a step took, with a filler's kernel of 700 W and of 450 W.

| least draw | a job of 680 W | a job of 500 W |
|---|---|---|
| 250 W | 4%, 5% | 4%, 5% |
| 450 W | 18%, 18% | 18%, 65% |
| 630 W | 49%, 100% | 100%, 100% |

The filler stopped only when the sensor read 1.2 times the least draw. While it had half of the card, the sensor showed the mean of both kernels, which could stay under that for ever. The simulator's ballast cost a job nothing, so no published figure showed any of this.

## What each kind of ballast costs

The simulator now has `actual.filler`. With `"sharing"`, ballast beside a job's computing or exchange takes the job's time, up to half of it. That is the old filler at its best, since it lets go the moment that the job draws enough. With `"yielding"`, nothing burns then, and the job loses 1% of that time to probes. [The results](../docs/results/goodput.md#ballast-by-a-filler) have the table, for one seed.

The guess beforehand was that sharing buys the swing with goodput, and that this was a trade for the operator to choose. It is not. Sharing cost the sealed sites 5 to 20 points of goodput, and still broke the swing in all but one of them, since half of a card cannot burn as much as a whole one. It kept the swing only where yielding missed it narrowly (`first-checkpoint`, 2.49 U against 3.08), or where the budget was wide beside the jobs' swing (`two-giants-rough`, for 20 points). So there is no switch for it.

## Options for noticing the job

| option | verdict |
|---|---|
| A lower threshold on the sensor | It cannot work. A job of 300 W beside the filler reads just as an empty card does at some duty. |
| NVML's utilisation | Its period is a sixth of a second to a second, and the filler counts in it. |
| Timing each burst of the old kernel from the host | A burst under one turn is never interrupted. It only starts up to 2 ms late, and a busy host is as late. |
| The kernel counts its rounds | The count also falls when a limit lowers the clock. |
| **The kernel stays on the card for 40 ms, and ends when the card's clock jumps** | Chosen. It must be interrupted if anybody else has work, whatever the duty and the clock. |

The first version reported the jump through a word of the host's memory. That needed one more call of the driver, and nothing was gained: a launch that ends early shows by its time, and a busy host can only hide that for one more launch.

On the model in `filler_test.go`, for jobs of 300 to 680 W and least draws of 250 to 630 W, computing takes 0.1 to 1.1% longer and an exchange 1.2%. With the yielding planted out, the mildest of those cases loses 7% and 91%. An empty card is at its least draw within 1.5 s.

## Probes in step

Only a launch can show that a card is free again, and each takes one turn from the job. The filler tries every 200 ms while the draw is under the least, which is 1%. But an exchange waits for its slowest card, and among a thousand cards that are tried at random times, one is always losing a turn. So the tries fall on multiples of 200 ms of the wall clock. That decides no watts: a wrong clock only puts a node's tries out of step. The cost is that a stall is filled 100 ms later on average.

## What is left

- **Exchanges are not filled.** That is a row of the known issues. Neither is a stall in which a collective's kernel spins on the card, though the simulator takes every stall to leave the card empty. A filler inside the job's own process could fill both, since one process's kernels do run together. It needs the hook and a real card to develop on.
- **The threshold of 100 µs is a guess.** A pass of the kernel's loop should take about 25 µs at the lowest clock. If a real card pauses for longer by itself, the filler never burns, and `splay calibrate` then leaves ballast off. If a job's whole turn is shorter, it is not noticed. The kernel assembles for Ampere and Hopper, in 32 registers.
