# A rotation that was given up blocked restores, and left a token "valid"

**Found by** two independent testers (models), who gave up a rotation after its second step, as the manual says.

**Cause.** Records named a key only by its generation. A restore refused any backup in which some node had a later one than the key file, and the list of tokens took a later one for valid.

**Fix.** Every backup is now encrypted, so a key that opens it is the right one, and the nodes' generations are checked only for the older form. A token's record has its key's fingerprint, since the next rotation uses the same generation again.

**Cost.** A backup from between the second step and giving up cannot be read, so the manual asks for a new one.

**Tests.** `TestATokenOfARotationThatWasGivenUpIsNotValid` and `TestABackupIsRestoredAfterARotationWasGivenUp`.
