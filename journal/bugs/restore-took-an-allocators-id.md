# A restore gave a controller the id of an allocator

**Found by** an independent tester (a model), as a lead: such a controller got no answer to its pings.

**How it showed.** `splay controller restore` founded a cluster whose `peers` named an id that the backup had for an allocator.

**Cause.** Controllers and allocators share one space of ids. `splay controllers add` checks that, but a restore takes its members from the configuration, and did not.

**Fix.** The restore is refused before it writes anything, and names the id.

**Test.** `TestARestoreGivesNoControllerTheIDOfAnAllocator`.
