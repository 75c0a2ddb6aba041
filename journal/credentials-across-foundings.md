# Two credentials outlived their cluster

An independent tester (a model) found both in the source.

## A node could pose as another's log server

Two restores of one backup give out the same node ids, and so do two foundings. A node's token and datagram key depend on the era, but its certificate named only its id. So a forgotten node that took another's address was believed as that node's log server.

A node's certificate now has a second name, with its era in it. A founding or restore by this release records its era, and a controller asks for that name of every node that has enrolled since. It costs one stored number.

Nodes that enrolled in an earlier release's era are still asked for their id alone. Their agents keep the certificate of their first enrolment, and nothing records which release issued it, so asking for more would cut off their logs.

`TestNodesThatShareAnIDAreAskedForDifferentCertificates` and `TestWhoMayTalkToWhom` show the fix. `TestANodeOfAnEarlierReleasesClusterCannotBePosedAs` shows what is left, and is expected to fail.

## A second founding revives `operator.token`

This is still so. A thief's copy is the same bytes as the operator's, and a founding begins with the key and an empty directory, so it cannot tell that it is the second.

| option | why not |
|---|---|
| A mark beside the key | That directory is read-only to the service, and the other controllers' copies have no mark. |
| Begin with the token revoked if the key is over a day old | A site that is founded from an image would work on one day and lock its operator out on the next. |
| `found` makes the first token, and `init` none | This would end it, but every script that installs a site would have to fetch the token from a controller. |

`TestARevokedFirstTokenStaysRevokedInASecondFounding` shows it, and is expected to fail.
