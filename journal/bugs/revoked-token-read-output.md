# A revoked token read jobs' output, and a recovery token could not be revoked

An independent reviewer (a model) found both admitted on the security page, with no known issue.

**Cause.** A controller that was out of touch hid only a job's environment. `RevokeToken` refused any id with no record, so that a mistyped one would not pass for a revocation, and a token that was signed with the key has no record.

**Fix.** One rule now covers all that is private to a job: a view that is stale by 2 s shows no command, environment or output. The id of a token that was signed with the key ends in a checksum, which takes the place of the record. The state already stored such revocations, and every release heeds them.

**Cost.** `splay logs` fails while there is no majority. The output is still on the node, and a file of `--log` can be read.

**Tests.** `TestACutOffControllerShowsNoCommandAndNoOutput` and `TestARecoveryTokenCanBeRevoked`.

**Still open.** An adopting node names the user whom it bills. A reservation could confirm the user, but a pilot has no connector, and work with no note has no reservation. A stolen `enrol` token needs a key or an approval for every machine, which would end enrolment by a token alone. Neither mend was built.
