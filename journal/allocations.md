# Allocations that are lent under a pledge

All figures are simulated unless they say otherwise.

## The problem

A node with no lease fell to the hardware's floor. So splay was the worst hazard on its own site. On `halvard`, with the
management network out for 0.6 s, the draw fell by 34 MW, 22 of them in 0.1 s, where the brief says that 20 MW trips the feed.
Goodput with no majority was 0.42, where an equal fixed limit has 0.948 whatever fails. A round trip of 200 ms for two minutes lost
a minute's work, and a rolling restart of the agents under large gangs lost 62 s.

The brief says that a node falls to its floor allocation. Nothing says that this is the hardware's floor.

## The options

| option | healthy goodput | in an outage |
|---|---|---|
| the hardware's floor | 0.975 | 0.42 |
| a higher `floor_w` that is never lent: 1,000, 1,200, 1,400 W, where 600 W scored 0.971 and static 0.941 | 0.959, 0.952, 0.945 | about 0.77, 0.88, 0.93, computed |
| a prototype that lent 98% of an equal share, and ended a lease when its cover ended | 0.975 | 0.943 |
| as built | 0.975 | 0.948 |

## The invariant

What the nodes of a feeder may draw, under leases or on their allocations, never adds up to more than its charge.
`lease/allocation.go`, `pledge.go` and `reserve.go` give the argument. The stored facts are each feeder's `Part`, `Highest`, `Basis` and `Away`.

## Where it differs from the prototype

- **A cover is apart from the lease.** The prototype cut a lease short when the cover failed. One controller's failure then cost leases in 5 seeds
  of 480 on links of 25 ms, and a feeder could not rest without every node lapsing. Now the lease is as it was, and only the right to borrow needs a cover.
  A missed cover costs a moment under the allocation. A server can also rest a feeder by simply not covering it: see `resting-feeders.md`.
- **A node's weight is its range from floor to peak**, not its floor. A node in the shadow then gets nothing, and the sum of the weights is also
  the sum of the peaks, which `silent-nodes.md` uses. The weight comes from the state, so a later tree of limits or a protected job can change it node by node.
- **The guard falls back by itself**, from the last order. The prototype floored a node whose agent was dead. So a node pledges only what its guard has been seen to take.
- **The next agent inherits the allocation**, through a file that names the last agent and the machine's boot, so that it is used once.
  A stopped agent leaves the limits on the cards, as a fixed limit would be. It leaves no process.
- **The reserve is repaid in the round that makes a cover**, and belongs to the ledger and not to one epoch's pool. That removed two of the prototype's easily missed rules.
- **The whole share is allotted**, not 98% of it. A lower Part leaves room for one node in twenty to miss it, which a cut beside one stray node needed to stay within 1.5 s.
- **Allocations have no term.** Safety needs none: a restored Book takes every unconfirmed node to have its peak, and the caps are confirmed only once each has reported or has its peak reserved.
  What is left is a node that the backup lacks, whose floor was already unreserved, and a wiring covers that.

A node with a bad accelerator falls to the hardware's floor as its lease ends. Nobody will hear what that card draws, and such nodes are few.

## What failed, and wrong guesses

- **A new agent with no allocation and no cover sent its guard no order**, so it was never trusted to pledge, so there was never a cover. The random search found the deadlock in its first ten seeds.
- **A model checker found two holes that the searches had not.** A node could go back to an older epoch while a pledge of a newer one ran, and keep watts that were then minted again.
  And a cover could be renewed on older watts while other servers still honoured the one before. Each needs a lagging server and a recount within one pledge. `model-check.md` has the model.
- A server gave a node watts that it could not use, and the node handed them back at once, many times a second. It happened whenever the cover was about to end, or the node had not been allowed to rise yet.
- Whether the format has allocations was latched. A wiped controller believes in the newest format until it has a snapshot, so as leader it proposed what the cluster refused, for ever.
- I guessed that the protocol could not help disturbing healthy runs. Two extra messages did: a hurried first ask, and an order for a pledge that grew when the lease had not.
  Without them a healthy site of one feeder runs as it did before, sample for sample, once its nodes have been heard.
- The largest Book no longer fitted a datagram. A body that does not fit is now deflated, which only sites with hundreds of feeders meet.

## What it costs

An outage sheds about 14% of the load where it shed 60%, and no cut can be ordered meanwhile. The outage cap is for sites that cannot have that.
A cut under a silent node's allocation waits for the node, or for word that it is off.

## The rules in detail, as of 0.6.0

Jobs draw less on their allocations than while they borrow. So a node that can burn ballast burns the difference at first, and puts it out at a pace that takes half of the swing budget. When it may borrow again, it goes from its allocation to the new limits over 1.5 s.
