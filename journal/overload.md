# An overload that ends when its cause does

## The problem

With three controllers at 80% of one core, a 2 s pause left the site at 40 to 80% of its draw a minute later. A node whose answer is late asks again, and asks others; one with no lease asked twice as
often as one with a lease. The old rule dropped a request that had waited 30 ms behind 512 others, but only after decrypting it, and with no regard to who sent it. So every node got some answers, and none got enough.

The simulator could not show this, because work took no time in it. It now gives a process a cost for each answer (`World.Starve`), and a tenth of that for each request shed. Unless marked live, the figures
below are from `internal/sim/overload_test.go`, with 300 nodes, or with its `crowd` raised to 3,000. Capacity is the rate that the site asks at when nothing holds it back.

## The measure

Processor use cannot be the measure: a controller at a tenth of its capacity already shows half a core, most of it in waking up, and a starved one shows little. Queue length says nothing without the cost of a request.
How long a request waited does, and the kernel stamps that for free. To make the stamp mean something, the three queues inside the process went: one goroutine now takes a batch from the socket to its replies, and wakes
another only when a batch comes full. Live, that alone took a controller with 9,000 requests a second from 1.01 to 0.55 of a core (one run each, on a busy machine).

## What was tried, in order

| design | result |
|---|---|
| Back-off, a pace of up to 150 ms, a door that shuts at a pace of 120 ms, and a patience graded by node whenever there is a pace | Every lease back within 5 s of a pause or a starving. But the least patient node was shed at each peak of the pace's sawtooth, even at 150%, where all could be carried. |
| Graded patience only at the slowest pace | No flapping at 150%. At 300% the pace settled at 145 ms, not 120: it must undershoot for the queue to show, and each undershoot let more nodes in. One node flapped. |
| The door shuts at 100 ms, and lets in 2.5% a check in place of 5% | The pace settled near 125 ms, and no node flapped at 200, 300 or 600%. |
| The same with 3,600 nodes, which renew sparingly | Sparing stopped when shedding took a server under 1,000 *served* nodes, which raised the load. It now goes by the nodes enrolled on the server's feeders. The slowest pace went to 180 ms, to leave slack above 150. |
| Letting other servers' nodes in like a server's own | 229 nodes flapped at 150%. A stray loses its lease at every recount, and its frozen watts cause recounts. Strays are now the first to go. |
| All that, at a sudden 150% with 3,000 nodes | 2,411 lapsed in the first second, although 2,100 could be carried. Two checks take 100 ms, and by then the repeats had tripled the load; shedding them took most of the processor. |
| A request that has waited 20 ms is dropped if it is a repeat or a stray's, its answer carries a pace at once, and a paced node does not turn to every controller | 1,383 lapsed in the first second, 919 after three, and none flapped. |
| Live, with three controllers on one core | Far worse than simulated: at 150%, between 270 and 2,100 of 2,400 nodes were without a lease from one second to the next. With one processor, Go polls the other sockets only every 10 ms while a goroutine can run, so pings went unanswered and the controllers took each other for dead. The worker now waits on a pipe of its own after each late batch, which forces a poll. With 2,100 nodes, 0 to 170 were then without one. |
| A standing wait of 20 ms in place of 10, patience from 35 to 80 ms, and the door at 130 ms | Waiting for a turn at a shared core no longer passed for congestion. But one to three nodes flapped at 300% in four simulated seeds of six; the door, tried at 100, 115 and 130 ms, was not the cause. |
| Holders are shed only after six checks at the slowest pace, or when a quarter of the requests are late | None flapped in eight seeds, and about 190 of 300 were carried at 300%. **Kept.** |

A sudden overload still costs more leases for its first two seconds than it need.

## A wrong guess: the nodes were the whole of it

Starving the *agents* for 7 s left the site lapsing long after. Slow nodes desert their primary; the leader took that for a primary that cannot be reached, shunned two controllers of three for a minute,
and gave every feeder to the third. It now moves no feeder to a server that has a pace, and forgets its suspicion when a primary is overloaded. With 300 nodes every lease is then back within 5 s.
With 3,000, at 90% of capacity, 33 still had none after 5 s.

## Not built

A budget of retries on each node would bound the repeats without any word from a server. But on a link of 25 ms with slow cards a healthy node is always near the end of its lease, so its budget would be spent when a failover needs it.

A flag in the clear could say that a request comes from a holder. The server's own memory of whom it answered in the last 500 ms says the same, works for older agents, and cannot be forged.

## What it costs

Before and after back-off, `blackout` scored 0.8841 and 0.8842, `failover` 0.9785 both times, and `cold-start` 0.7910 both times. While a pace lasts, nodes cannot ask at their edges: a fixed pace of 100 ms took
a site of 800 nodes from 0.9666 to 0.9568, and one of 150 ms to 0.9505.

## The case of the pause

The check that found the fault pins three controllers and 2,120 nodes to one core, and pauses them for 2 s. On the cluster's machines the released code could not hold its leases there even before the pause.
With the pipe it passed 3 times of 5; with the longer standing wait, 4 of 5 on one machine (with the door at 100 ms) and 2 of 5 on a slower one; with the final rule 5 of 5, and 5 of 5 with 1,600 nodes on the slower one.
