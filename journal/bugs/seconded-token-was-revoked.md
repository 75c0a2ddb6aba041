# A lagging controller seconded a revoked token

**Found by** an independent tester (a model), in a check of the fix that let an operator's own token trust an empty disk. Controller 1 was cut off while a token was revoked and a job was taken. Then 3 went down and 2 started empty. `trust-disk 2` with that token went through controller 1, and the new majority had neither the job nor the revocation.

**Cause.** Controller 1 gave its word for the token, and the empty disk took it. But a controller with no majority cannot know of every revocation, and here no controller that was up knew.

**Fix.** `TrustDisk` is no longer seconded. Probes still are, so the command sees the empty disk, tries it, and fails with a message that names the tokens that work. That keeps what mattered in the first fix, which was that the command reported success and gave no cause.

**Cost.** Trusting an empty disk takes `operator.token` or a token from `splay recover-token`, as it did in the last release.

**Not covered.** `operator.token` needs no record, so in the same situation its revocation goes unheeded, as the page on security says. Refusing it too would break the recovery that the last release documents.

**Test.** `TestAnOperatorsOwnTokenTrustsNoEmptyDiskAndIsToldWhichDoes` in `test/e2e`. It replaces a test that required the unsafe success.
