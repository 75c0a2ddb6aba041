# A job's own mounts hid its home and its notice

**How it showed.** An independent tester (a model) mounted `/home` in an image, and `HOME` then named nothing. A mount on `/run` hid the hook, the host file and the notice of a stop.

**The cause.** splay's places in an image were fixed, and the job's mounts came last.

**The fix.** Each of those places moves under `/splay-1` if a mount would cover it, and its variable follows. A home that the mount has is still used.

**The cost.** None for a program that goes by the variables.

**The test.** `TestAJobsMountsHideNeitherItsHomeNorItsNotice`.
