# The manual's restore could not read the backup

**Found by** an independent tester (a model), who followed the manual as two different users.

**How it showed.** `sudo -u splay splay controller restore FILE` ended with "permission denied".

**Cause.** `splay backup` writes a file that only the operator can read, as it should, and the manual had no step that gave it to the user `splay`.

**Fix.** The step now installs a copy for that user. The program is unchanged.

**Test.** No test runs the manual's `sudo`. The step was tried on real processes with a second user: the restore was refused on the operator's file, and founded a cluster that answered from the copy.
