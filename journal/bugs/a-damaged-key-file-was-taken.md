# A `cluster.key` with one wrong character was taken for a sound one

**How it showed.** An independent tester (a model) changed one character in a controller's copy of the key during a rotation, on real processes. The controller took it. Secrets from before the rotation then failed their jobs, and no earlier backup could be restored with that file.

**The cause.** Any 32 bytes are a secret, the file had no checksum, and a block that could not be read was passed over.

**The fix.** The file has a checksum, as one more block, which earlier releases pass over. A file with a block that cannot be read is refused. So is one whose private key is not its certificate's, or whose first secret does not give the cluster's id, which also protects the files that earlier releases wrote.

**What is left.** In a file that an earlier release wrote after a rotation, nothing ties the secret or the former keys of backups to the rest. Damage there cannot be told from another key until the next rotation writes the file again.

**The cost.** None.

**The test.** `TestAKeyFileWithOneWrongCharacterIsRefusedOrHarmless` changes each character of three files in turn.
