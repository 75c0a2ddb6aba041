# A disk at a new address restored no majority

**Found by** an independent tester (a model). Of three controllers, two machines died. The disk of one was started in a spare machine with another address, and the site stayed at its floors, even after `trust-disk`. Release c5e4e74 recovered from this.

**Cause.** The [fix for twins](moved-controller-had-a-twin.md) lets only a committed change move a member, and that needs the majority which the disk was to restore.

**It cannot recover by itself.** Take A, which hears a disk of B's at a new address, and nothing from B or C. In one history both are dead. In another they run on beyond a partition, and the disk is a copy. A sees the same in both, and going on in the second makes two majorities.

**Fix.** The operator already has to say that this disk is current, which is untrue if B runs on. So `trust-disk --carried` at such a controller also stands for its address (`consensus/carry.go`). The controller says so in every message. Another takes the address only if it has no leader and the listed address is silent, and goes back to the listed one if the new one falls silent. The leader that they elect commits the address, with a kind of entry that every release can apply.

- The trust takes effect only once another controller has answered, so that the disk still learns what it may lack.
- A word that nobody takes up lapses in 5 s. A copy that was trusted by mistake beside a healthy cluster is then harmless in a later partition.
- A controller that only spells its address differently gets its answers, and is trusted as before.

**Cost.** One optional field in the controllers' messages. A wrong `trust-disk --carried` at a copy can now make a second majority, where it did nothing.

**Not covered at first.** Two carried disks could not reach each other, which [a later fix](two-carried-disks.md) mends.

**The first fix made two clusters.** It took any `trust-disk ID` for a carry. An independent tester (a model) sent one to the old machine of a moved controller during a partition, and both sides acknowledged a job 1. A carry now takes its own field and flag, and a machine that knows of a move which its disk did not follow refuses even that. So a disk that missed a committed move can be trusted only at the address of that move. `TestNoTrustRevivesTheOldMachineOfAMovedController` shows it.

**It also left a restarted survivor waiting.** The same tester found that plain `trust-disk` then counted one disk and advised a restore, because the survivor probed the listed address. It now probes the one that it has taken up. `TestACarryTakesItsOwnWordAndShowsInTheStatus` covers the part in `consensus`, and the tester's script was run again for the rest.

**Tests.** `TestADiskAtANewAddressRestoresAMajority`, `TestTheAddressesOfCarriedDisksAreCommitted` and `TestACopyAtANewAddressMakesNoMajorityByItself` in `consensus`.
