# How much goodput a site can have at all

## The problem

`splay compare` had two bounds, but only for a site whose jobs and cap never change, with one kind of card. They took every card to be average and ignored a rating.
The bound for grants paid for what a card draws, or its floor, and not for the limit that a grant must cover. So on rough cards and on sites with a queue, where splay
has most left to gain, an operator could not tell a poor result from a cap that allows no more.

## Options

| option | result |
|---|---|
| the best of the comparison policies, such as `fixed` | not built as a bound: it gives every card one limit, and splay beats it on `rough-surge` |
| a price on watts, found by bisection over every job's choices | the old way. It is exact, but needs 60 passes over all the jobs for one set of them, and a queue needs a new set at every start and end |
| a frontier for each class of like jobs, and one sorted list of all their savings | kept. Sharing the cap is then one walk down the list, ten times a simulated second |

A job's frontier comes from its time T and energy J for a second of work, which are both sums over its phases. So each phase can be slowed by itself, in the order of
joules saved for a second lost, and no product of the phases' choices is needed.

## Checking it

It was compared with a model in Python that shares no code with it, on 29 named scenarios and 200 generated ones. All figures are simulated.

| | named: worst difference | generated: 95th percentile | worst |
|---|---|---|---|
| at first | 0.010, on `rough-gentle` | 0.0012 | 0.0046 |
| with a limit for each card | under 0.0001 | 0.0004 | 0.0018 |

The wrong guess was that all of a gang's cards pay for the limit that its hungriest needs. A scheduler may give each card its own, so that figure was no ceiling.
The two models now make the same assumptions, so their agreement checks the arithmetic and not the physics. For that, tests work out ten small sites by hand, and require
that `static` and `fixed` stay under their bounds in the simulator.

It takes at most 0.4 s on a generated site, and 1.5 s on `halvard-10x`.
