# The cluster's version

A controller halts at a field that it does not know, since passing over it would let the states drift apart. So during an upgrade nothing new may reach the log.

## What was wrong

In c5e4e74 each controller learnt the others' versions from the lease plane's pongs, and held commands against a list of new fields that was kept by hand.

- A voter that had not been heard counted as upgraded. Live, from 36032d4: upgrade 1, cut 2 from 3, upgrade 2 and submit there, and 3 exits on an unknown field.
- Only users' commands and one of the leader's passed the check. Learners and snapshots were not covered.
- The list knew only refusal, with two exceptions, so a node with NVML's default `sensor_error` could not enrol.

## Options

| option | verdict |
|---|---|
| Keep the pongs, and count the unheard as old | Safe, but a restarted controller forgets. With one peer down it would refuse, for good, what the cluster had long been using. |
| Let old controllers pass over unknown fields | The released ones do not, and the states would differ. |
| An operator's command that ends the upgrade | It allows a trial with all upgraded, but a site that forgets it runs without some fixes. Holding back the last controller gives the same trial. |
| **The leader logs the version once it has just heard every member name it** | Chosen. It outlasts restarts, and only the leader needs to hear everybody, which Raft's heartbeats already give it. |

The version is the first byte of each entry and snapshot. That byte was already a format number which c5e4e74 checks, so even the released code refuses a newer disk with
"its format is 2", and not with an unknown field.

36032d4 and c5e4e74 both write format 1, and neither can read an entry that would tell them apart. Counting format 1 as the older would have split gangs and refused quotas
during every upgrade from c5e4e74. So the version is the highest that any entry has needed, and a snapshot counts as the newer if it holds anything of it. My first guess at such
evidence, the era, was wrong: 36032d4 stores that too.

## Keeping it true

A tag on a field can be forgotten as a line in a list can. Three checks catch that, each a different part.

| check | catches |
|---|---|
| the 368 stored keys of the last release, against the types | a new field with no tag, and a renamed key |
| 8,400 random commands that c5e4e74 applied, with the checksum of the state after each | an applier that treats an old command in a new way |
| the fault search with mixed releases (simulated) | a path round the check, and a snapshot that holds more than its version |

The search found a bug in the new code at its 72nd seed. A controller with an empty disk starts from an empty state of the newest version, and passed a job on to the leader whole.
It now takes no command until it has a state. It also shows that hearing must be recent: if a member's last word counts for ever, one that was taken back halts (seed 481).

## A fault found on the way

A scripted upgrade restarted a follower while the other was cut off, and `trust-disk` did not bring the cluster back. The leader lasts some hundreds of milliseconds without a
majority, and in that time it logged a new seat for the restarted follower. Once trusted, the follower helped to commit that entry, became a learner, and left one live voter of two.
It happened at each of 32 timings. The leader now logs a new seat only if it has heard a majority of the remaining voters within 150 ms, and none of the 32 sticks. A voter that dies
within those 150 ms, and that the follower could not reach, can still cause it. The way out is then to start that voter, or to restore `splay backup --stale`.

## Live

`.ci/upgrade` runs real processes of both releases on one machine, with 7 nodes of simulated accelerators and 8 submissions a second. With three controllers and a link cut, and with
five controllers, two allocators and one controller down, no process ended, no lease lapsed, and every acknowledged job ran once.
