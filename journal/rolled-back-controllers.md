# Controllers that all come back from images

**Problem.** An independent tester (a model) put all three controllers back to images that were 40 s old, while a node called throughout. In 3 runs of 3, a strict read showed the cap from before a cut, and job 1 was given out again. It showed as running on the first user's process, and its own command never began. Nodes witnessed only the membership's version, which seldom changes. The known issue of former members was the same fault with a rarer trigger.

**Invariant.** Images confirm nothing once a node that has a later version has reached them, nor before that while they are in doubt. No restart waits for a person.

| option | result |
|---|---|
| A start waits for half of the nodes. | [Built twice, and undone twice](bugs/former-members-ran-as-a-second-cluster.md), since it wedged sites and killed jobs. |
| Issue the membership again every 30 s, by the leader's own timer. | The tester's trial, of 29 lines. It stopped the images in 2 runs of 2. Each election restarted the timer, which once put an issue off for 146 s. |
| Nodes keep the log's term and index. | Not built. Images reuse both, so the log would need a chain of random marks, and nodes a new seal. |
| **Issue it again within 10 s of any change, and confirm nothing for a bounded time after a long outage.** | Chosen. It changes no stored format, and the last release can apply it. |

## Issuing the membership again

The change promotes a member that already votes. Every controller notes when it last applied one, so an election puts nothing off. Ten seconds is the timeout of an operator's change of the membership, which gives up if two other changes overtake it.

Images must not reach the nodes' version by issuing their own. So a leader issues one only while it hears most nodes, or some node and it has served for ten minutes. The second rule keeps a site with half of its nodes dead protected.

**The cost on 125,000 nodes** is estimated, not measured. The trial sent the whole list of servers to every node at one instant, and each then looked up every name. Now a reply carries only the edition, about 30 bytes, once in 10 s, and the node looks nothing up. It rewrites its record, which is one small synced write. The log gets one entry, and appends no command for that round trip. An idle site issues a version every 30 s.

## The doubt

The first two attempts held back the log. This one holds back only answers, starts, and the last step of a recount, which is what mints watts and raises allocations. Nodes' calls and enrolments are answered as usual, and a cut lowers allocations at its first step.

The tester proposed a doubt that lasts until most nodes are heard. After a power cut that leaves the nodes off, nobody could then get a token or a strict read without declaring each node down. So it ends after two minutes. The older refusal of new jobs stays as it was. `splay up` made a strict read before it started its agents, and now makes an ordinary one.

## What the search found

`TestRevertSearch` runs the usual storms, some rated and some in an upgrade, with nodes that keep the version. It then cuts the cap and either reverts every disk or cuts the power. Four planted bugs belong to it. The simulator's nodes keep the version only there, so that no other simulation changes its course.

- A node that was one version ahead was served by an allocator, and no controller heard of it. The images then counted that node as a witness, and caught up (seed 542). Allocators now pass such an edition on, and show their own.
- A wrong wall clock made a long outage seem short. It is now measured by the site's clock.
- A wrong guess: five seeds seemed to end the doubt with no node heard. The test had cut the nodes off only at the restart, and the allocators had just heard them.

## The limit, with its proof

A controller decides by its disk, its clock and what it hears. In each case below, all three are the same as after a power cut, so a design that confirms after the power cut confirms here too.

1. **No node that knows of a later version calls.** Images that are under 90 s old by the site's clock confirm at once, and older ones after two minutes. They stop when such a node calls, and `splay backup --stale` saves what they took meanwhile.
2. **No node knows of a later version.** That is so for changes of the last 10 s before the revert, and for those of a cluster that hears no node, or that hears only a minority in its first ten minutes.

The window of 10 s is a choice of cost. To close it, a node would have to store every change before it was acknowledged.

## What a checker refuted

An independent checker (a model) let both cases stand, given that a power cut which leaves the nodes off must need no person. Clients are left out: one that remembered the version could be a witness too.

The proof first counted a third case, in which the images catch up with the version that a silent node holds. That is an open bug and no limit, since that node knows better and calls. The proof also said that catching up takes most nodes that know no better, or one for ten minutes. In fact any change of the membership counts. On real processes, with images of 15 s and the only node stopped, one `splay controllers replace` was enough: the node then called, and a strict read showed the cap from before a cut. Without the replacement the images stopped.

A version is only a count, so two histories can have the same one. [A second count](#counting-the-reissues) mends that.

The same checker found no wedge on real processes. It tried power cuts of about 100 s with and without the nodes, `splay up`, old, empty and carried disks, `trust-disk` and eight replacements under load, allocators, and an upgrade from 8071972e and back.

## Counting the reissues

| option | verdict |
|---|---|
| Refuse changes of the membership until the nodes call. | An operator could not replace a dead controller after a power cut. |
| A random mark in each version | It shows that two histories differ, but not which is true. A node that had met the images would stop the true cluster. |
| Let a reissue raise the version by a long stride. | The leases' quorums rest on versions that follow one another by one. |
| **Count the reissues beside the version.** | Kept. Images reissue only once they hear nodes, and an operator's changes do not move this count. |

Within one history the count never falls as the version rises. So a node with a higher count at the same or a lower version proves that the controllers are of another history, and one that has heard the nodes for less long. The node keeps its edition, is not served, and the controllers stop as they do for a later version. The count has a seal of its own, since agents of 0.5.0 drop the fields that they do not know and must stay witnesses of the version. It begins with format 5.

On real processes, images that had replaced two of their three controllers stopped when the node called. With the comparison taken out they went on. The simulator's nodes keep only the version, so `TestRevertSearch` does not cover this.
