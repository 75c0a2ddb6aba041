# A node that joined was a swing after an election

An independent tester (a model) found this on real processes with simulated accelerators.

**How it showed.** Nodes joined an idle site, and the leader changed within the minute. `splay swing` went from 0 W to "2.4 kW, OVER the budget".

**Cause.** The minute that a leader hands on has a lowest and a highest draw for each second. It took both from samples that covered different numbers of nodes, and gave them one count.

**Fix.** A change in the count begins a new entry, so the next leader compares what the last one did. There is room for 64 such entries in a minute, less one for every 8 feeders, because the advice for 512 feeders nearly fills the datagram that carries both. Beyond that, a sample joins its second with the peak of the nodes that came or went taken out, as in any other comparison across counts. Doing only that would need no more room, but it would hide a brief swing just after every change in the count.

**Cost.** The minute in the leader's advice can be twice as long while nodes come and go. Once the room is used up, the next leader's swing and peak draw can be lower than the last leader's, by at most the peak of the nodes that came or went in one second.

**Tests.** `TestNodesThatComeOrGoWithinASecondAreNoSwingToTheNextLeader` and `TestAnElectionHidesNoSwingInTheSecondThatANodeJoined`. `TestNodesThatComeAndGoTakeNoRoomFromTheAdviceOfManyFeeders` checks the room.
