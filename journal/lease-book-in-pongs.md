# What does a pong say?

## The problem

A lease may be extended only while a majority has not closed its epoch, and a recount may mint only once a majority has. Both must keep
working when a controller's disk hangs, and across changes of membership, for 64 feeders.

## Options

Only the last was built; the others were dropped on paper.

| a pong carries | why not, or why |
|---|---|
| the oldest open epoch of each feeder | A majority has to be worked out for each feeder and epoch. A controller with a hung disk never learns of a new epoch, so it keeps sending nodes to the old primary. Membership needs a rule of its own. |
| only a version, and a newer one is not counted | Tiny and safe, but a controller with a hung disk can vouch for nothing after the first change of any kind. |
| a version, and the whole Book if the asker's is older | Committed state is as good from a peer as from Raft. The asker adopts it before it counts the pong, so nobody in its majority knows more than it does, and one instant vouches for every open epoch. The voters are in the Book, so membership travels the same way. Kept. |

A pong is a few words unless something has changed, and a renewal reads one cached instant.

The same reasoning moved the Steward, and the way of `close` and `done` to the leader, from the Raft side into the lease plane: a primary
whose own Raft is stuck can still finish a recount.

## Carrying on the same controller

A primary that stays the same could relabel its sessions in place, with no pause at all. Instead every recount uses the one path that a
failover uses, at the cost of one round trip without new watts. Two small things keep that from stranding watts:

- When a node's next session is the very next in number, the old server frees whatever was not carried, replies in flight included.
- Old pools go to the counting primary as a growing total. In the model all nodes are served in full within 250 ms of a planned move,
  before the mint.

## Wrong guesses

- We expected to need a "refused" answer for watts carried in too late. By then their lease has ended, so the node has already dropped them.
- The first search found no breach but, in two of its first few thousand seeds, a node that moved between two controllers without end. We blamed
  controllers with Books of different ages, and made routes monotonic; the same two seeds failed again. The cause was a primary that had
  restarted while the others still heard its last run: it sent the node to the standby, which sent it back. The node now shuns a primary
  that it knows to be gone, and the search fails any node that asks more than 30 times in a renewal.
- A restored backup has epochs behind those of running nodes, and "this epoch or later is open" would have extended their old watts for
  ever. Found by reading, not by the search. A restore now skips 2³² epochs.

## What the search cannot be trusted with

Of the 31 bugs planted in `internal/power/lease`, the random search alone caught 21 in 1,000 seeds, and one more once it also checked that a lease
ends within 500 ms of the last ask. It missed, among others, a vouch dated from receipt, a wait that runs from the commit, and a restart
without catching up. So 20,000 clean seeds say little about those rules. The scripted schedules catch all 31.
