# What went with 0.3.0 and 0.4.0, and how format 4 is pinned

## The problem

A reviewer (a model) counted two encodings, 98 tests of the format's version, and flags that only 0.4.0 read. Releases were named by hash, so nobody could order them. An earlier deletion of the old encoding had been put back with no diagnosis.

## The old encoding

The diagnosis is that every agent up to 0.5.0 *opens* in the encoding of 0.3.0, and changes only at its first answer. A server that cannot read that never answers, so an old agent that restarts beside new servers stays at its floor for ever.

| option | cost |
|---|---|
| Keep the decoder for one more release. | 184 lines of unsafe code, and a second layout of every message. |
| Delete it all, since the manual upgrades agents first. | A machine that was off during the upgrade comes back with no lease, and going back needs an exact order. |
| **Check the old envelope's seal, ignore its body, and send an empty answer.** | 25 lines, and one more round trip as such an agent starts. Chosen. |

`TestUpgradeOfThreeWithALinkCut` restarts an old agent after the last controller has been upgraded. An old agent's call to a restored cluster that has forgotten it is in that encoding too, and is no longer read, so upgrade agents before you restore with a new release.

The check for weak nonces stays, against the review's advice. It protects a key that 0.3.0 once used, and has nothing to do with which programs run.

## Running in an old format

A leader now raises any format before 4 at once, so the leader's and the API's tests of those formats went. The applier's stay for ever, since old disks replay through them. The fault search's upgrades now begin from format 4, which is the real path.

Three things stayed:

- The service of attempts that were placed in format 2. A disk of that format may hold some that still run.
- The leader's tests before it records elections and notes, and `Update.Allots`. Only simulated clusters of format 2 need them, which the tests of those attempts use. Without the first, such a cluster started no job.
- The client's rule that sends a restore's list of machines as JSON. It is the only case of a mechanism that the next new option of a job will need.

## Pinning format 4

The random commands that wrote the earlier formats' logs use no wiring, curtailment or seal. So 0.5.0 was also run with a recorder in its applier, through its own tests of the cluster and its fault searches. That gave 74,019 logs. Taking the shortest first, a log was kept as far as it showed a field, a refusal or a state that fewer than two kept logs had. The 22,529 entries that are left fill 2 MB, and the replay of all four formats runs 81% of the statements of `state`.
