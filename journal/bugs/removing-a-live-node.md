# A live node could be removed

Found by an independent tester (a model). `nodes remove --powered-off` was accepted for a working node, whose job then ran twice at once and whose floor was given away.
It took a controller that could not reach the node's server, or a node that had been revoked.

The check asked for one fresh grant, and took the lack of one for proof. A revoked node never has a grant.

The controller now listens for 2.5 s, which is over two of an agent's longest waits between calls. It asks every voter for the node's last word, refuses if any has one from that time, and needs a majority to answer.
A server can give leases only while a majority hears it, so one of those would know. Hosts also note the calls of nodes that they refuse.
A host that has restarted no longer has a revoked node's key, so it takes the id in such a call on trust. A forged call can thus delay a removal, and do nothing else.

Asking every server was rejected, since one dead controller would then prevent every removal. Each removal now takes 2.5 s.

The tests are `TestALiveNodeIsNotRemovedThroughAControllerThatCannotReachItsServer` and `TestARevokedNodeIsRemovedOnlyOnceItIsSilent`.
