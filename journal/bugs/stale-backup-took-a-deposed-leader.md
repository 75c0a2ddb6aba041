# A stale backup could prefer a deposed leader's log during an upgrade

**Found by** a model that read the source. It was shown with stand-in controllers, and not on real processes.

**How it showed.** An upgraded leader is cut off, and appends entries that are never committed. The controllers of c5e4e74 go on and acknowledge fewer. With the majority lost, `splay backup --stale` saved the deposed leader's state, which lacks those.

**Cause.** The client took a longer log to contain whatever an old controller had applied. Only terms can show that, and an old controller tells none in the API.

**Fix** (`client/backup.go`). If an old controller has applied more than the chosen upgraded one, but less than that one's log reaches, the client refuses to choose. It names both, and the operator saves each by its address.

**Not chosen.** Taking the old controller loses acknowledged changes in the mirror case, where the upgraded one is a follower that had not heard of their commit, or has restarted.

**Cost.** That mirror case is refused too, so the operator has to choose by hand.

**Test.** `TestAStaleBackupDoesNotPreferALogThatMayBeADeposedLeaders` in `client`.
