# Witnesses that came back, changed their keys or got no orders

**Found by** an independent tester (a model), on real processes in a network namespace. The searches had no removals, no keys and no firewall.

## A removed witness let two attempts run at once

On a site of three nodes, a witness was stopped, removed with `--powered-off`, and started again with its disk. The job's node then lost the controllers. Its task ran on beside the next attempt for as long as the test looked.

**Cause.** The leader counted a removed witness as refusing. But the machine still had its key, and a witness vouches with no word from a controller, as it must in an outage. So one node counted in both majorities. The operator had told the truth: the node was off when it was removed.

**Fix.** Only a witness's own answers count, which is all that the model had ever checked. A job now waits for a person if its node dies when most of its witnesses have been removed.

Two other mends lost. A witness could vouch only once a controller had accepted it, but then agents that restart during an outage would stop jobs. A task could forget a removed witness, but one that is cut off does not learn of the removal.

**Test.** `TestARemovedWitnessIsNotTakenToRefuse` in `controller`. It replaces a test of the old rule.

## After a rotation of the key, a task had three witnesses and not five

Two witnesses were down while the cluster's key was rotated, and renewed theirs when they came back. A later outage of the controllers, with one other witness off, killed the job.

**Cause.** A task read its witnesses' keys only when most of them failed it. Once three had answered under their new keys, it kept the old keys of the other two for good. Nodes renew in turn, so on a large site this should need no node to be down. A witness's new address was missed likewise.

**Fix.** Each task reads its contacts every one to three minutes. For a job of 32,768 nodes, that is 270 reads a second.

**Test.** `TestATaskReadsItsContactsAgainThoughItsWitnessesHaveNotFailedIt` in `vouchd`.

## A job that could never restart said that it would in 7 s

A firewall kept the controllers from the nodes' TCP port, which 0.5.0 needed only for logs. A dead node's job then stayed stopping, with the reason "waiting up to 7s for its task to time itself out".

**Cause.** The witnesses were heard, so the job did not count as stuck, but no dismissal reached them.

**Fix.** After 15 s without answers, the reason says that the job is stuck, and names both ways out. The upgrade's steps name the port. The job must still wait, since the leader cannot tell that the witnesses have stopped vouching.

**Test.** `TestAJobWhoseWitnessesGetNoOrdersSaysThatItIsStuck` in `controller`.
