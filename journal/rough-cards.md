# Learning on cards that behave like real ones

**The problem.** The first estimator read one card, believed every flag, and took any recurring trough for the exchange. On `rough` it learned micro-batches as exchanges, and
it knew nothing of delays, of unequal cards, or of the slope of a job's speed. All figures are simulated. Whole-site ones are from copies at a tenth or an eighth of the size, seed 1.

With the old allocator, the new estimator alone took `rough` from 0.903 to 0.920, and `halvard` from 0.9788 to 0.9787. The old one is at 1b66d7c.

## Pooling

A mean of held sensors ramps for 100 ms at every edge. Taking only the readings that changed, around their median, gives sharp samples at the rate of reading, and resolves
the 150 ms exchange of a 0.5 s job on eight cards. One card cannot show 75 ms, and no attempt is made: such locks are broken blind (below).

The sensor's lag cannot be told from a write's delay without a hook. It does not need to be: dated with the same wrong lag, edges and delays cancel.

## The exchange

Remembering eight troughs failed, since three dips a cycle crowd the exchange out. A histogram of the draw, scored by (high − level) × time under it, replaced the zigzag and all its special cases. It then needed these.

| seen | cause | cure |
|---|---|---|
| Gentle jobs missed whole exchanges. | One noisy card restarted the debounce. | A sample within noise of the threshold changes nothing by itself. |
| Eight dips a cycle outweighed a deeper exchange. | Their time added up. | The first 0.3 s at a level is discounted. |
| `uneven/checkpoints` fell from 0.986 to 0.974. | A checkpoint every 48 s won, and the planner spread it as a cycle. | A long quiet after nine exchanges is a pause. |
| Sweeps under ballast lost their rhythm. | A burst of 0.1 to 0.5 s showed in the exchange. | It is undone afterwards. |
| One job of `slow-sweep` ran at 0.66. | Its need followed its draw down, its limit followed its need, and a wrong gain hid that the limit bit. | The need falls only with room to spare, and the gain is bounded. |

A rule against levels that hold nearly all the time was built for one case that ballast had caused. It did not pass its own test, and went.

## The speed curve

The Kalman filter with two corrections had jitter in its regressors, which bends the curve under a steady limit, and it was not concave. Weighing a fixed family of curves on log lengths has neither fault.
The table is the loss, in percent of speed, beside a job that knows its curve, at one price, after two minutes; 16 seeds, before each phase's evidence was bounded.

| curve | one limit for all | learned, period 2 s, 5 s, 10 s | with probes |
|---|---|---|---|
| memory | 3.6 | 0.06, 0.43, 1.70 | 0.06, 0.14, 0.34 |
| mixed | 0.1 | 0.25, 0.23, 0.33 | 0.22, 0.26, 0.32 |
| compute | 4.4 | 0.65, 0.91, 1.09 | 0.24, 0.31, 0.49 |

On the whole stack, probes gave `rough` 0.9465 against 0.9428 and `rough-surge` 0.9761 against 0.9748. Where all curves are alike they only cost: `halvard` 0.001, `rough-twins` 0.002.

Wrong guess: that plain Bayesian weights would do. A few jobs in each run had settled for good on a flat curve, from a misread phase, and the market then starved them. Each phase's evidence is now bounded, and no candidate is lost.
A gang's node also took another's probe for its own job's need, so a gang needs 20% of room before it believes one.

## Evening out a gang

Readings give need × sensor gain, and only a throttled card separates the two. Gains in work at the same mean limit, with 5% spread and 3% bias:

| option | 1 node | 4 | 16 | 2 nodes, bias of 10% |
|---|---|---|---|---|
| wait for a node's first throttled card, then guess the rest | 2.0% | 1.7% | 1.1% | 1.3% |
| guess on every node | 1.9% | 1.6% | 1.0% | −0.7% |
| **and keep unproven cards 1.5% under their limit, until each is proven** | 2.3% | 2.0% | 1.8% | 2.0% |

Nodes are not evened out against each other. That is most of the rest, about 1% of limit.

## Locks and checkpoints

A locked sweep of 0.5 s on single held cards swung by 12 U, with no rhythm known. Evenly spread delays, ordered on the line in the site's draw, left 1.9 U.

With ballast, spreading `first-checkpoint` in full cost more than it saved: 0.970 with 1.7% ballast, against 0.988 with 3.5% for no spreading. Buying shifts only with energy already burnt gave 0.988 with 2.1% in the same build.

A job that waits idle for its turn at a checkpoint makes the same dip as the checkpoint, so the hook's call tells it when to come back, and it trains on. A sweep went from 7.2 U and 0.913 to 1.6 U and 0.997, without ballast.

Not solved: ballast under a sensor that averages over a second cannot be taken out of the readings. 192 twins there burn 11% and score 0.98 at 2.4 U. With ballast off they score 0.995 at 0.6 U.
