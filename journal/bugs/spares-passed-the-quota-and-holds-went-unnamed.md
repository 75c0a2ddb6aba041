# Spares passed the quota, and holds went unnamed

An independent tester (a model) found these on real processes with a full queue, before any release had [restarts in place](../restarts-in-place.md).

## A spare counted for less than it kept

Other jobs are kept off the whole of a spare, but it counted toward the quota as the job's widest part. A user with a quota of 8 submitted four jobs of `--gpus 1 --spares 1`. They ran on 4 accelerators and kept 32 idle, so no other user's job of 8 could start on a site of five nodes.

A spare now counts as its whole node. Keeping only a part of a node was the other choice, but the invariant of spares and the search for them are by whole nodes. With no quota, such a sweep still keeps a node for each job.

The test is `TestASpareCountsAsItsWholeNodeTowardTheQuota`.

## Three reasons misled

| when | the reason said | it now says | test |
|---|---|---|---|
| A job waits beside nodes that a failed job holds. | No node has 8 accelerators free, while `splay status` shows 8 free. | which job keeps that room | `TestAJobThatWaitsBesideHeldNodesIsToldWhoseTheyAre` |
| One rank has crashed twice in a row. | A node must be replaced, within ten minutes. All nodes are shown as ready, and the job goes back after one minute. | which node, and when the job goes back to it | `TestAGangThatAvoidsASuspectNodeNamesItAndItsWait` |
| All of a job's nodes are gone, as after `splay hold` and `splay release`. | It keeps its other nodes. | that it goes before the queue | `TestAJobThatHasLostAllItsNodesClaimsToKeepNone` |

The hold is taken out of the pool before the queue is looked at, so the code that words a reason could not tell held nodes from busy ones.
