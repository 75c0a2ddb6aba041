# A revoked token trusted a disk while those that knew were silent

**Found by** an independent tester (a model), as what was left of [an earlier fix](revoked-first-token-trusted-a-disk.md). That entry called a fix impossible, because it took for granted that `operator.token` must be enough.

**Cause.** A revocation is on a majority of disks. With one of those wiped or rolled back and the rest silent, nobody who answers knows of it.

**Fix.** While any voter is silent, `TrustDisk` takes only a token that was signed with the cluster's key. If a majority with logs take the caller's own token, the command line signs one itself, provided that `cluster.key` lies beside the CA file. Otherwise the operator must run `splay recover-token`.

Asking only for a majority of logs was the first plan. It covers a wiped disk, but one that was rolled back looks like any other.

**Cost.** An operator who has no access to the key can no longer end that wait.

**Tests.** `TestARevocationThatOnlySilentControllersHoldStopsTrust` and `TestNoTokenAloneTrustsADiskWhileAControllerIsSilent` in `test/e2e`.
