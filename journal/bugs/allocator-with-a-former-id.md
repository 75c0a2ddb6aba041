# An allocator with a former controller's id kept going down

**Found by** an independent tester (a model), on real processes. Controller 4 was removed, and an allocator elsewhere was given that id.

**Cause.** The leader reminds former members each second that they are out. Each of Raft's messages wrote its address into the directory that allocators share, so the allocator's pings went to the old machine.

**Fix.** Reminders go by the lane for strays, which has addresses of its own. So does any other of Raft's messages to an id that is an allocator's and no member's, such as a question to a peer that is still in the configuration.

**Cost.** None.

**Test.** `TestAMessageToAFormerControllerMovesNoAllocator` in `controllerd`.
