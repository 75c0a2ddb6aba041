# A term that nobody won stopped the leader's work

**Found by** an independent tester (a model), on real processes. The lead was being handed to a follower whose streams had just broken, and which then died. The old leader stayed, but no job ended and no cut of the cap came into force until the next election.

**Cause.** The follower began a new term. Its requests for votes never arrived, but its pongs told every Host of that term, and the leader's Host gave up its duties for a successor that never came.

**Fix.** A Host heeds a term only together with its leader, which a majority has elected. It costs nothing in safety, since the duties only propose entries to Raft.

**Test.** `TestACandidateThatReachesNoVoterDeposesNobody` in `allocator`.
