# Former members ran as a second cluster, and lost jobs went unreported

**Found by** an independent tester (a model), by reading, and reproduced in virtual time.

**No full fix is possible.** Former members that all come back from images, and that nothing of the true cluster reaches, hold exactly what they would hold after a power cut on the day of the images. They must start in that case, so they start in this one. Likewise a majority of rolled-back disks is a whole cluster as it once was, until a better disk is heard.

Both are now narrower.

- **A second cluster** was stopped only by a node that called one of its addresses. The true leader now also sends its membership once a second to every former member whose address it has, from its configuration or from the memberships that it has seen since it started. A receiver that is left out of it treats that as a witness, and its cluster loses its leader for good.
- **Lost history** went unreported, and the controller that still held it took part with a log that Raft could not mend. Each question now names the asker's last applied entry. A voter that has applied another entry in its place, under a later term, says so. The asker then stops taking part, keeps its disk, and tells the operator to save it with `splay backup --stale`. It took [a further fix](lost-history-was-overwritten.md) to see this once the others have compacted their logs past that entry.

**Cost.** A leader tries one connection a second to each former member that it knows of.

**Tests.** `TestTheLeaderStopsFormerMembersThatItCanReach` and `TestAControllerSaysWhenTheOthersHaveLostWhatItHolds` in `consensus`. `TestFormerMembersThatNobodyReachesAreNoCluster` shows what is still open.
