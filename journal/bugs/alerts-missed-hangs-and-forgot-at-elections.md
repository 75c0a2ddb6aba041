# Alerts missed a hang, and forgot at each election

**Found by** an independent tester (a model), with a real Prometheus.

A hung job with no rhythm raised no alert. A new term cleared the word that a job was stuck, and for good the alert on a lost guarantee. A node that was declared off kept `SplayNodesSilent` firing.

**Cause.** The count of hung jobs came from an older detector. Each leader told of a silence from its own election. The rules kept the leader's label `instance`, and compared live nodes with all that are enrolled.

**Fix.** Hangs on record count. Reasons and alerts date a silence by its event, while verdicts still go by the leader's own count. Rules on the site drop the label, and `splay_nodes_off` is new.

**Cost.** Those alerts no longer have the label `instance`.

**Test.** `TestAHangThatIsOnRecordCountsAsStuck`, `TestAJobStaysStuckThroughAnElection`, and the last test of `monitoring/alerts_test.yml`.
