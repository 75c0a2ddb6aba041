# A forward made a connection of its own, and needed IPv6

**How it showed.** An independent tester (a model) forwarded to a server that takes one connection. It got an empty one, and exited. On a node with IPv6 off, no forward reached a server on `::`.

**The cause.** The trial that shows a refusal at once was a whole session. And such a server was called only at `::1`.

**The fix.** The trial stops before the frame that lets the controller start anything. The supervisor tries 127.0.0.1 next, unless another job or the node listens on that port.

**The cost.** None.

**The test.** `TestTheOnlyConnectionOfAForwardIsItsUsersEvenWithoutIPv6`.
