# A revoked token could run `trust-disk` after a power cut

**Found by** an independent tester (a model). A token was revoked on a quiet site, all three controllers were killed, and two returned. They took `trust-disk` with that token, although both disks held the revocation.

**Cause.** A disk stores the commit index only with its next write. A restarted controller therefore had the last entry in its log and not in its state, and `trust-disk` judges tokens by the state.

**Fix.** The API commits a revocation a second time before it answers. Each disk that stores the repeat stores the commit index of the first with it, so every majority has a controller that knows. `trust-disk` already asks the others.

**What was not done.** Writing at each rise of the commit index would double the syncs, and doing so after a pause would leave a gap.

**Cost.** A revocation takes one more commit.

At first a revocation was answered as made even if the second commit failed, which left the gap for a power cut between the two. Its outcome is now unknown then, so clients repeat it, and the command exits with 3 if no repeat succeeds. `TestARevocationWhoseRepeatFailsIsNotAnsweredAsMade` in `api` shows that.

**Test.** `TestARevocationJustBeforeAPowerCutIsKnownWithoutAMajority` in `test/e2e`.
