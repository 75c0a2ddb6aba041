# Witnesses let a job outlive both a dead node and dead controllers

## The problem

A task on a silent node may still be running, so its job cannot start again until the task is surely over. There were three ways to know that, and none suited a job of 32,768 nodes, which is hit about every 18 minutes.

| way | time to the next attempt | what was wrong |
|---|---|---|
| A person removes the node. | hours | In a study's simulation of 54 nodes, the giant lost all the time that was left, though a free node existed. |
| A fencing command | 120 s by default, or 11 points of the giant's goodput | It needs a command that many sites lack. |
| `--requeue-after` | the span and 4 s | Each task renewed its deadline by a linearizable read. So an outage of the controllers for half of the span killed the job. At the least span of 10 s, a giant made 52,000 reads a second. |

The third cannot be mended with only a node and the controllers. A node that hears no controller cannot tell whether it is cut off, and must stop, or whether they are down, and it must not. Somebody else has to say.

## The design

The invariant: once the leader records a silent node's task as lost, that task has no process and can never have one again. `internal/cluster/vouch/doc.go` has the protocol and the argument.

Each run of 256 ranks has a panel of five other nodes. A task runs for one term after most of its panel, or a controller, last said that it may. The leader commits that the task is given up, dismisses the panel, and waits until most of it have refused throughout one same term.

Two observations made it small:

- **A refusal need not last.** A task whose deadline has passed is dead for good, so one gap of a term is enough. A witness therefore stores nothing, and can vouch again as soon as it restarts, as it must during an outage. The leader only needs to know that a refusal was unbroken, which a number in each answer shows.
- **The witnesses come first, and the controllers second.** The existing read stays as the fallback. Nothing in the lease plane changed, and the controllers' steady load fell to one read from each task in two minutes, which [keeps its contacts fresh](bugs/witnesses-that-came-back-or-changed.md).

## Options that lost

The figures are arithmetic, for one job of 32,768 nodes and a term of 5 s. Only the last row was built.

| option | steady traffic | why not |
|---|---|---|
| The lease renews the task, and witnesses are asked only in an outage. | none | A server that the leader cannot hear may still extend a lease. Each reply would need a proof that the server's state is fresh, through the allocators too. Nodes that hold no lease by choice would need another path. The witnesses' path would also run only in outages, so a firewall's rule would first show then. |
| One panel for the site, or for the job | 16,000 to 26,000 questions a second at each witness | That is a large part of the processor on which the witness's agent renews its own lease. |
| A panel for each rank | 2.4 questions a second at each witness | It stores 164,000 ids for each attempt. |
| Refusals on the witness's disk | | A disk that is full, stalled or rolled back would block a restart or break the invariant. |
| A restarted witness vouches for nobody for a term. | | With `--requeue-after 1h`, a rolling restart of the agents would leave no witness for half an hour. |
| **A panel for each 256 ranks, asked first** | 2.4 questions a second from each task, 614 at a witness at most for one panel, and 270 at the controllers | kept |

With 2.3% of the nodes out, which is a public trace's mean, a panel has lost three of five about once in 8,500. A panel starts with five nodes that are heard, and those that go are replaced, so the real figure is lower.

## Replacing witnesses

At first a panel never changed, because a restored backup may lack the latest one, and the leader would then dismiss the wrong nodes. So a panel only shrank. If each node is out or has been enrolled anew with a chance of 10%, it has lost three of five once in 117, at 25% once in 10, and at 50% every other time. A small job that ran for weeks then needed a person when its node died, which it had not in 0.5.0. An attempt that began on the first two nodes to call had no witnesses at all.

| option | why not, or why |
|---|---|
| Change one member at a time, as Raft does, with no word from the task | A task that is cut off may be any number of changes behind. |
| A panel expires some hours after the read that named it. | It needs no word from the task, but an outage of that length would stop every job. |
| Keep every former panel, and dismiss them all. | The oldest is the one that has died. |
| **Keep the former panel until each task confirms the new one** | It costs one entry of Raft for each task of a changed panel, spread over the two minutes in which they read anyway. |

One rule says when to change: the new panel could lose more members than the old one still can. That replaces a dead witness, gives a first panel, grows three to five, and shrinks five to three on a site that has lost nodes. A panel is left alone while one of its tasks is silent, since that task would then need both panels to refuse.

The restore turned out to be cheap. It marks every task as unconfirmed, with no former panel that would do, and an agent reads again as it checks in. A node that never checks in keeps its job waiting for a person. It did so before, since no job from a backup starts while any node is unsettled.

Three rules were easy to miss, and each is a planted bug of `test/model/handover.pml`. The word must follow the write to disk, or a restarted agent goes back to the former panel. It counts only before the task is given up, since the leader times the last term from then. And both panels must refuse through the same term.

`TestAttritionSearch` has most of a job's witnesses go on a whole simulated site, and then kills its node or the controllers, strands it in the handover, or restores a backup that has the old panel.

## What each part gains

| part | without | with |
|---|---|---|
| Witnesses | Any outage of over a term ends the attempt. | No outage did, in the search, where they last from 6 to 26 s. On real processes a job ran through 20 s, with its own agent killed meanwhile. |
| Spares count as consent, with a span of 10 s. | The giant of `tools/gigawatt` never started again. | In the simulated `giant-fails`, the next attempt begins 13.7 s after the death. With the leader killed 3 s after it, that takes 16.9 s. |
| The 2 s in which a silence is noticed count toward the span. | | 2 s sooner |
| The leader looks every 100 ms, not every 500. | The search's attempts often took over 13 s to end. | 1 trial in 100 did, by 0.1 s or so. |
| A silence counts only while most of the panel are heard. | Controllers that were cut off from all nodes gave up every job, which stopped when the network healed. | They give up none. |
| The leader first asks whether the panel still hears the node. | A node that was served 3 s later than its witnesses after an outage cost its job an attempt. | It has a minute. A node that has lost only its path to the controllers holds its job for that much longer. |

A new leader used to count a node's silence from its own election. It now asks the witnesses of a node that it has never heard whether they have missed it for a whole term. With the leader killed 3 s after a death, the restart then takes 13.8 s where it took 17.0 s. A leader that dies during the dismissal still costs up to 7 s.

On real processes with simulated accelerators, the next attempt began 18.7 s after an agent was killed, under a span of 16 s. Under a span of 10 s, it began 10.5 s after a node was revoked, which leaves the task in touch with its witnesses.

Of the 13.7 s, 5 s let an agent restart, 5 s are the term, and 2 s let killed processes die. A shorter term would gain twice its cut, and would kill a giant whenever one of its 32,768 agents was held up for three quarters of it.

**Since then.** [The term counts from the death](where-a-restarts-time-goes.md), and the next attempt begins as the span ends.

On a site of 125,000, listing the candidates takes 17 ms, and is done at most once a second. Choosing a giant's 128 panels takes 39 ms, and one job's 0.1 ms.

## How it is checked

- `test/model/witnesses.pml` holds in all 2.4 million states with a term of 2 ticks, and 17 million with 3. Each of its ten planted bugs breaks it.
- The search in `vouch` drives the three machines under drifting clocks, late messages and restarts.
- `TestWitnessSearch` runs whole sites through outages, dead nodes and racks, partitions, elections and restores. It passed 1,000 trials, with 904 outages, 1,024 deaths and 435 restores. `TestVouchedSearch` adds such jobs to the storms with curtailments, seals, fencing and upgrades.

## Wrong guesses

- **The first model proved nothing.** With a term of one tick, every task died at the first tick, and all 6.9 million states held. Only its planted bugs showed that, since just one of them was caught.
- **The random search missed three of seven planted bugs** until it had links that are always slow one way, and a leader that reaches one witness at a time. One bug then escaped it again, and has a scripted test.
- **A removed witness was counted as refusing,** at first always, and then from when the leader saw it gone. Both were wrong, since [it can be switched on again](bugs/witnesses-that-came-back-or-changed.md). It now counts as a silent one does.
- **A witness that had just started said that it missed every node.** With the two that a task was not asking, that made a quorum, and a live node lost its job in 1 trial of 300. A witness now counts from its own start.
- **A node's word that it can be a witness was lost in an upgrade.** Agents are upgraded first, and a controller of 0.5.0 drops the field with no sign. The answer now says whether it was stored.

## What is left

- An attempt has no witnesses while fewer than three able nodes are heard. It has none either until five minutes after an upgrade from 0.5.0 at the worst. `splay describe` says so.
- If a node and most of its panel are silent together, its job waits for one of them or for a person. That is the price of the design: they may be running on behind a partition. Before, such a job was queued again.
- Most of a panel can still go within the three and a half minutes that a replacement may take. A panel that was mended while most racks were out is not spread again when they return.
- A frozen machine's task still [runs for a moment beside the next attempt](containment-by-cgroups.md#two-limits-with-their-proofs).
- The simulator has no claims, so a task's first deadline there comes from the controller that is furthest ahead.
- [A gang of 2,717 has run live with witnesses](the-giants-restart.md#live-runs-have-witnesses).

## Jobs that do not consent

Such a job's task has no deadline, so nothing can end it safely. It now says that it is stuck after a minute. After `stuck_after_s` its attempt is abandoned, which frees its other nodes, and it stays stopping until the node is back, fenced or removed. The default of 30 minutes is a guess at how long a broken agent takes to mend, during which the job may be training well. A job with no node that is heard has nothing to free, and is left alone. That rule also keeps an outage of the controllers from ending any.

## The rules in detail, as of 0.6.0

A witness that is removed, or silent for 30 s, is replaced. Each task takes up to three minutes to confirm that, and until then most of its former witnesses must be heard too.

**Since then.** [A new leader counts from its election, and the span counts from the task's deadline](what-a-new-leader-knows.md).
