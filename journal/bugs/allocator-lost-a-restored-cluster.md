# An allocator lost the cluster after a restore

**Found by** an independent tester (a model), as a lead. A developer (a model) then showed it on real processes.

**How it showed.** None of the controllers in an allocator's file was part of the restored cluster. The allocator noticed the restore, and then stayed down, so the controllers carried its feeders.

**Cause.** It started afresh with only the controllers of its file, and forgot the roster that had told it of the restore.

**Fix.** It also asks the controllers of that roster. It does not ask all that it ever knew, since a leftover one would lead it back to the old cluster. An allocator stores nothing, so after a restart its file must still name a controller that exists.

**Cost.** None. A restore onto only addresses that the allocator never knew leaves it nobody to ask, as it does an agent. The manual's steps for a restore spoke only of the agents, and now have the operator correct the allocators' files too.

**Test.** `TestAnAllocatorServesARestoredClusterThatLacksTheControllersOfItsFile`.
