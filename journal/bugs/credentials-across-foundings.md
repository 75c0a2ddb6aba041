# Two credentials outlived their cluster

An independent tester (a model) found both in the source.

## A node could pose as another's log server

Two restores of one backup give out the same node ids, and so do two foundings. A node's token and datagram key depend on the era, but its certificate named only its id. So a forgotten node that took another's address was believed as that node's log server.

A node's certificate now has a second name, with its era in it. A founding or restore by this release records its era, and a controller asks for that name of every node that has enrolled since. It costs one stored number.

Nodes that enrolled in an earlier release's era were at first still asked for their id alone, since their agents kept the certificate of their first enrolment. An agent enrols again at every start, though, and each answer has a new certificate. So an upgraded agent now serves that one, and says so in a further enrolment. From format 2 its record keeps that word, and controllers then ask for the era. An agent that is rolled back clears it again. The new certificate is not stored, so after a restart of such an agent its logs cannot be read until it has checked in, and its record changes twice. During an upgrade each agent repeats its enrolment every five minutes, so the gap closes up to that long after the last step.

`TestNodesThatShareAnIDAreAskedForDifferentCertificates`, `TestWhoMayTalkToWhom`, `TestALogServerTradesAnEarlierReleasesCertificateForOneWithItsEra` and `TestAnOldNodeIsAskedForItsEraOnceItsAgentHasSuchACertificate` show the fix.

No fix is possible for a node whose agent is still of an earlier release: its certificate is just like the other node's, so to refuse one is to refuse both. The same holds for a node from 36032d4 or earlier, whose era is 0. `TestANodeOfAnEarlierReleasesClusterCannotBePosedAs` shows that, and is expected to fail.

## A second founding revives `operator.token`

The last option below was [later taken](../credentials.md). A thief's copy is the same bytes as the operator's, and a founding begins with the key and an empty directory, so it cannot tell that it is the second.

| option | why not |
|---|---|
| A mark beside the key | That directory is read-only to the service, and the other controllers' copies have no mark. |
| Begin with the token revoked if the key is over a day old | A site that is founded from an image would work on one day and lock its operator out on the next. |
| Revoke it when a node of an earlier era hails | The thief can act before any node does, and one stolen node's key would lock the operator out of a new site. |
| `found` makes the first token, and `init` none | This would end it, but every script that installs a site would have to fetch the token from a controller. |

The last release documents that `init`'s token works after a founding with its key. A second founding has the same inputs as that first one, so no fix is possible that keeps such scripts working.
