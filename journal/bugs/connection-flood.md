# A flood of connections used up a controller's descriptors

An independent tester (a model) saw in the source that connections were not counted. On a controller that was given 512 descriptors, a thousand idle connections, which need no token, then kept an operator from cutting the cap.

A controller now keeps connections to half of its descriptors. A plain limit would only have moved the outage, since the flood would hold every place. So a new connection is always taken, and the oldest of whoever holds most is closed. A connection counts against its source's address until it shows a token, and then against that caller. Other controllers' streams do not count.

It costs one short lock for each call. A flood from a client's own address can still close that client's connection before its first call, if it fills the whole table in the time of a handshake.

`TestAFloodOfConnectionsPushesOutOnlyItsOwn` shows it.
