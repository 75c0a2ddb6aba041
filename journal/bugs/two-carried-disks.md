# Two carried disks never met

**Found by** an independent tester (a model). Of five controllers, the disks of 1 and 2 were carried to new addresses, and 3 ran at its old one with a shorter log. Every command succeeded, and no leader was elected. The case in which every surviving disk has a new address was [known already](carried-disk.md).

**Cause.** A carried address is taken up only from that controller's own messages, and 1 and 2 each sent theirs to the other's listed address. Neither could get three votes, and 3 could not win with its log.

**Fix.** An answer now says which addresses its sender has taken up. A controller that is not at its listed address and has no leader hails each silent member there, or else at the address in its `peers`. A hail is a stray's message with the operator's word in it, so it holds no pass and asks no question, and whatever runs at that address gains nothing by it. The receiver applies the old rule: it takes up the address only on the sender's own word, with no leader, and with the listed address silent.

A hail also tells its receiver that it is looked for elsewhere, which `trust-disk --carried` needs to know when no controller is at its old address. The first disk's word now stands for as long as the second keeps calling it, since an operator takes more than five seconds between two commands.

**What was not done.** Taking up an address on a third controller's report is less code, but would send the pass to a machine whose word may have lapsed.

**Cost.** One optional field in the controllers' messages. Two copies that are both wrongly given `--carried` can now form a majority by themselves, where they needed a third.

**Tests.** `TestTwoCarriedDisksMeetThroughOneThatIsBehindThem`, `TestDisksThatAllHaveNewAddressesRestoreAMajority` and `TestCopiesThatFindEachOtherMakeNoMajorityByThemselves` in `consensus`. The second was an open bug's test that gave plain trust, which must never move a controller. It now gives each disk the word that it was carried, and the third shows that plain trust is not enough.
