# A curtailment of a source holds through the loss of another

## The problem

An independent tester (a model) curtailed one of a pair of sources, and reported two bugs. The source carried only half of the order. And where leases used the reserve, the loss of the other source took it over the order, by up to its overload's ratio of 1.4.

## No design mends both

Let the nodes draw D, half of it on each source, and let the order be W. When one source is lost the other carries D at that instant, before any software can act. So an order that holds through the loss needs D ≤ W, and the source then carries at most W ÷ 2 while both are sound. A source that carries 0.9 W while both are sound carries 1.8 W after the loss. splay sets the accelerators' limits, and has no say in how a power supply divides its load.

An independent tester (a model) tried to refute this, and could not. A run with no loss is the same as one with a loss up to that instant, so no report or meter can tell them apart. Spending the source's overload passes the order, which has no surge rating. Moving work to nodes that lack a cord to the source helps a site of three sources or more, but puts no more on the curtailed one. Only the other meaning of an order, below, escapes it.

## The choice

| an order bounds | gain | cost |
|---|---|---|
| what the source carries with the supply as last reported | Jobs keep twice the power. | A loss passes the order by up to twice, until it is reported. A site that sends no reports passes it for good, while the status calls it proved. |
| **what it carries after any stated loss** | The order holds. | A pair is cut twice as deep. |

The second is what the manual promised, and an operator who wants the first can order twice the figure. The first offers no such way to the second that survives a change of the wiring.

## A third bug

The ramp began at what the source carried while all was sound, but its line bounded the load after a loss. So its first step could halve the site. It now begins at `Tree.Heaviest`.
