# What a hold cannot do without choosing a job's nodes

A developer (a model) went through the open bugs of the holds for Slurm and Kueue that had no attempt on record. All are still open, and the tests named here are expected to fail.

## Kueue's pods start on a feeder that is spent

**Tried.** The check was made to add a `nodeSelector` for the feeder with the most spare watts, on a real Kubernetes with two feeders of two nodes. A plain Job then ran on that feeder, but three others that need no more power than there was went wrong:

- One that needed a node of the other feeder was admitted, and its pod could not be scheduled.
- One that chose the other feeder itself was failed by Kueue, for a conflict of selectors.
- One of 20 accelerators had 15 pods running and 5 that could not be scheduled.

A check may add only selectors of one value, so it can name neither two feeders nor all but one, and it does not know which nodes suit the pods. Failed and stuck jobs are worse than slow ones, so this was undone. Tainting the spent nodes was not built. It needs the right to change nodes, and it would have all the faults of [Slurm's closed nodes](slurm-closed-nodes.md).

**Test.** `TestAWorkloadIsKeptOffAFeederThatCannotPowerIt`.

## A Slurm job takes parts of many nodes

**Tried.** An opening was made to close no node, and to free only the job's licences. The job was then offered its nodes. But 16 licences were free with every node open on feeders that powered 12 each, so any job could start over a feeder's budget, and `TestAJobThatNeedsClosedNodesIsGivenAnOpening` failed. Slurm cannot offer a licence to one job, nor reserve part of a node's accelerators, so nothing else could bound that. It was undone.

**Test.** `TestAJobThatTakesPartsOfNodesOnSeveralFeedersStarts`.

## A Slurm job needs one set of nodes

**Tried.** Once every closed node had had its turn, the openings drew their nodes by lot. With two feeders of three nodes, that offered eight of the nine sets in ten minutes, and the test's own only later. Two feeders that each power five of ten nodes have 63,504 sets, and a turn comes every 30 s, so any order takes weeks. A job that needs only one node also lost its sure turn. It was undone. The hold would have to know which nodes suit the job, which `--nodelist` tells it.

**Test.** `TestAJobThatNeedsOneSetOfNodesOnSeveralFeedersStarts`.

## A Slurm job ends during an opening

No opening can avoid this. Slurm's free licences are the total less those in use and those reserved, so they rise in the instant that a job ends, before any other program is told. The open nodes must by then be few enough for those licences too, and that is the rule by which nodes are closed outside an opening. With no openings, a job that needs a closed node never starts.

**Test.** `TestAJobThatEndsDuringAnOpeningPaysForNoStartElsewhere`.

## splay's queue and another scheduler spend the same watts

Slurm starts a job from free licences without asking, so whatever is on offer may be spent at any moment. The offer is all the spare watts that its free accelerators could use.

**Tried.** The queue was made to leave those watts alone, which passed the marked test. The site had two idle nodes of 8 accelerators, one for each scheduler. Under a cap that powered 8, the queue could start nothing, and under one that powered 12 it could start only 4, however long Slurm stayed idle. Jobs that never start are worse than slow ones, so it was not kept.

No rule that only reads the state does better, since an idle Slurm and one that has just started a job look the same until that job reaches its nodes. To take watts back it would have to wait for the hold to confirm a lower offer, and so stop whenever the hold was down. That needs offers in the replicated state, a new call, and a role that may write them, where the hold now has a viewer's token. It was not built.

**Test.** `TestTheQueueLeavesTheWattsThatAnotherSchedulerWasGiven`.
