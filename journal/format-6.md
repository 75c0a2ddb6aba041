# Format 6, and the upgrade from 0.6.0

**The problem.** Most fixes of 0.7.0 change what a replica does with a command. A replica of 0.6.0 applies the same log during an upgrade, and old disks replay, so none of them could change format 5.

**What was done first.** Format 6 was opened before any fix, with three things of 0.6.0 kept as fixtures: the stored fields, the fields of the messages between machines, and logs with the state's checksum after each entry.

The logs matter most. The test's own generator knows only the commands of format 2, so its 24 logs would not have noticed a change to a notice, a hang or a secret. We therefore ran 0.6.0's tests of `state`, `admit`, `shed` and the API, and nine fault searches, with every entry recorded. Of over 4,500 logs we kept those that added a new field of a command, a new refusal or a new kind of change to a job. That left 162 logs with 3,482 entries and 687 such features, in a file of 545 kB.

**A rolling upgrade begins from 0.6.0 only.** What let 0.5.0 run beside it is gone: the greeting, the uncounted reissue, the reads that name no reader, and the leader's and the admitter's tests for format 5.

| what stays | why |
|---|---|
| An agent still says that it knows of images, and a controller still fails a job with an image on one that does not. | A controller of 0.6.0 needs the first. The second does not let an old agent run beside this release. It keeps one that was overlooked from running a job's command on the bare node. |
| `Update.Allots`, and the leader's tests for formats 3 and 4. | The tests of old disks run simulated controllers of those formats. |
| `Update.NotesDeaths`. | See below. |
| The time limits of attempts from before format 3. | A disk or a backup of format 2 may hold one that still runs, and to requeue it would run it twice. |
| The sums that stand in for a feeder's word that its jobs swing. | They can also decide between two new servers, so removing them is a change to the power path. It was not measured. |

**What went wrong.** Two fixes that were written side by side gave new fields of `wire.Task` the same number. Each passed its own tests, and together they made the codec panic. The codec's test catches that, but only after the two have met.

We also deleted `Update.NotesDeaths`, which is true from format 5, and two tests of `allocator` failed. Their rig had never set it, so it had always run the leader of format 4. The notes only shifted the rig's random numbers. With no notes the same two tests fail on other seeds, on 5 of 70 and 3 of 12, so both faults are in 0.6.0 too. In one a cut takes 5.4 s, since a feeder's recount sticks until it is opened again. In the other a lease lapses when an allocator that was avoided is tried again. Neither passes a cap. We have traced neither further, and tried no fix. The deletion is undone, so that the two tests keep their workload, and each fault has a test of its own over many seeds: `TestACutBesideSilentNodesIsPromptOnEverySeed` and `TestNodesThatReachNoAllocatorLoseNoLeaseOnAnySeed`.
