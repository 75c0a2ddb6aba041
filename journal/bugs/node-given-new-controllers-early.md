# A node that was given the new controllers early never found them

**Found by** an independent tester (a model), on real processes. For a move by backup and restore, the agents were restarted with the new addresses while the old controllers still ran. After the restore they all stayed at their floors.

**Cause.** The configuration's addresses were used only to check in, once for each process, and the old cluster had answered that.

**Fix.** A node that has had no answer for 5 s asks the API where the controllers are, at growing intervals of up to a minute. It does so only if its configuration names an address that its roster lacks, so that an overloaded site gets no further load.

**Test.** `TestANodeFindsTheRestoredClusterThatItsFileNamedEarly` in `test/e2e`.
