# Standing nodes: a design that is not built yet

A steady sealed node asks its server ten times a second or more, to change nothing. This entry has what a study of release 8071972e measured, and the design that follows from it. [What a sealed feeder no longer does](a-sealed-feeder-does-less.md) cleared the way.

## The roofline

A node above its allocation, on cards that take 230 ms, must renew every 220 ms. A node within its allocation needs no message for the cap, and the corridor's ledger takes no reading. Liveness needs about one message a second. So 125,000 sealed nodes need about one core of allocators, and took 64.

Transport cannot close that gap. A bare encrypted echo cost 7.5 to 8.3 µs, 4.9 to 5.4 with no cipher, and 3.2 with 18 nodes in one datagram. That is a factor of two or three, where sending less offers thirteen.

## The trial

Every sealed feeder rested, and a node asked once a second, or after 340 ms if it had an order. Nobody could call a node.

| live, in µs for each node and second | asks a second | allocator | packed agent |
|---|---|---|---|
| release 8071972e, 1,728 nodes | 16 | 510 | 2,440 |
| standing, with no relay | 1.4 | 227 | 1,410 |
| also no leveller, one loop, and fewer readings, scans and plans | 1.2 | 107 | 304 |
| the same, 17,280 nodes on 7 cores | 1.2 | 76 | 236 |

| simulated, 864 nodes | that release | no relay | resting too | standing |
|---|---|---|---|---|
| goodput, steady, two seeds | 0.865, 0.870 | 0.875, 0.873 | 0.866 | 0.867, 0.865 |
| goodput, four faults in the first ramp | 0.772 | | 0.756 | **0.712** |
| a cut by a fifth comes into force | 0.9 s | | | **2.1 s** |

Three asks a second while orders flowed brought 0.712 to 0.744. At one ask in 3 s the cut took 4.1 s, and broke its promise. So standing is not safe to ship without a call from the server, and costs goodput without better allocations. That is why no part of it is in the product.

## The design

**The invariant: a standing node holds no more than its allocation, and takes an order only in the answer to its own ask, within that answer's term.** So the cap's proof and the corridor's stay as they are. Standing is a lapse that both sides have agreed to, and all its risks are of delay.

1. **Who stands.** The primary sets a new field of `lease.Grant`, the time to the next ask, to 1 s. It does so only if the keeper's ledger is open, no recount or trial is under way, the node has no order or task pending, and `corridor.Cost` of its report is within its allocation and its ceilings. The node obeys only if it has pledged none of its allocation, and has taken all of it. It draws each wait from 0.8 to 1 of that time. An agent of 0.5.0 skips the field, and goes on renewing.
2. **No pledges there.** A node that is to stand is first told not to lend, and stands once its last pledge has ended. So no cover is kept for it. This is for each node, where the trial rested whole feeders, so a job that needs a loan goes on renewing.
3. **The call.** It is a new kind of datagram, sealed with the node's key, which has only the server's boot and a counter. It makes the node ask at once, and at most once in 20 ms, so a replay or a deposed server can cost only an ask. It goes to the address of the last heartbeat, and is repeated every 50 ms until the node has asked. `agentd`'s `node.open` is where it arrives.
4. **When to call.** For a new epoch, a lower part or ceiling, an assignment, a schedule, a trial, a linearizable read, and a plan that would change the node's setting. The last needs the keeper to run `propose` over the stored reports after each plan, but only when the plan's levels have changed. A new primary has no addresses, so each heartbeat also goes to the standby, which does not answer. A node whose heartbeat is unanswered for 100 ms renews as it does today.
5. **Pacing.** A server spreads a feeder's calls over 100 ms. A cut then still has 1.9 s of its 2. A call to the whole site is 125,000 asks, which is what the servers' cores must be sized for, and not the heartbeat.
6. **One rule of silence.** The trial added the heartbeat's length to ten thresholds by hand: in `allocator`'s `served`, `answers`, `spares`, `listen`, `callRoll`, `judgeLoans` and `takeBounds`, in `lease`'s recount and gaps, and in the keeper's `silent`. Give each node one instant by which it is next due, and count them all from that. A call brings that instant forward, so a recount waits no longer than today. A dead node is otherwise noticed up to 1 s later, which the restart of a giant must allow for.
7. **Telemetry.** A heartbeat carries the node's ten samples of draw. The leader's sum of a sealed site is then a second late, which only its reports and its check of the ledgers use. A meter on a limit subtracts the nodes' draw of the same instant, so nodes beneath one do not stand.
8. **Allocations by jobs.** On a feeder with idle nodes, a busy one's limit is above an equal allocation, so it would borrow for ever. Weigh allocations as protected jobs' are, and move them by the clearance. Resting without that cost 0.008.
9. **The records.** `standing_nodes` counts the nodes that hold no lease by choice, and that a server in office has answered in the last 2 s. All others with no lease are lapsed, and only those earn the swing an allowance.

## How to check it

- The spin model gains a node that stops asking at any time, which it nearly has, and a call that is lost, late or repeated. Its new property is that a recount ends, given fair calls.
- The search's planted bugs are a node that stands on a loan, one that stands while pledged, an order in a call, a cut with no call, a new primary with no addresses, and a standing node that is counted as silent.
- Build in the order 6, 3 with 4, 1 with 2, 7, 9, 8. The first two change nothing that a user sees, so the digests check them.

After standing, the allocators' scans are the bottleneck: with no requests at all, `callNodes` and `survey` took 21 µs for each node and second, and the target of 40,000 nodes to a core allows 25 in all.
