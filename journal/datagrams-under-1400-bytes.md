# How does a long message cross an ordinary network?

## The problem

Every message was one UDP datagram, and the large runs had an MTU of 60,000. At 320 feeders the Book was 19 kB, the steering 33 kB, a page of nodes 8 kB and a feeder's memory 2.2 kB. A node with 64 jobs sends requests of 10 kB. At an MTU of 1,500 these go as IP fragments. One lost fragment loses them all, and some networks drop every one. The Book rides in the pongs on which every lease rests.

Fields were also sent by position. Twelve that nothing read kept their places, and a field could be added only at the end.

## Options for long messages

| option | verdict |
|---|---|
| Cut each kind of message along its own seams, so that each part stands alone | This was the plan, and it was dropped on paper. It suits lists of independent things. But a Book, an assignment, a roster, a schedule and a node's claims mean something only whole, and one node's record in a page can pass 1,400 bytes by itself. That is some ten protocols of reassembly, each inside the proof of the cap, and the next list that somebody adds would break the bound again. |
| Send the long ones over TCP | Not built. One loss holds up all that follows it, for 200 ms or more if it was the last segment, and a lease on rough cards has less slack than that. Nodes have no stream to their allocators. |
| Cut the bytes, with no parity | It passes a network that drops fragments, but loses as much as fragments do. |
| Cut the bytes, and add Reed-Solomon parity | Kept. It is one mechanism of 160 lines beneath all messages. A message still arrives whole or not at all, so no proof changes. |

The aim had been that a lost part costs at most what it carried. With parity one lost part costs nothing, but enough of them cost the whole message. So the bound is on the chance: a message of k parts gets 1 + k/4 more, and is then lost less often than one packet is, at any independent loss up to 10%. These chances are computed.

| message | at 1%: fragments | with parity | at 10%: fragments | with parity |
|---|---|---|---|---|
| 2 parts | 2.0% | 0.03% | 19% | 2.8% |
| 3 parts | 3.0% | 0.06% | 27% | 5.2% |
| 15 parts | 14% | 0.0001% | 79% | 3.5% |

The parts leave as one burst. A full queue that drops a run of packets can take more than the parity, and the message is then lost as one datagram would be. Bursts were not measured.

In the simulator, 8 nodes with 64 jobs each ran for 60 s. The table counts the renewals that came with under 300 ms of the lease left.

| loss | no parity | parity |
|---|---|---|
| 1% | 0 | 0 |
| 3% | 8 | 0 |
| 10% | 148 | 2 |

I had guessed that these nodes would lapse without parity. None did, since a node with so many jobs asks 55 times a second. So the first test of this passed with the parity taken out, and it now loses every seventh packet.

## Sending only what changed

A pong now carries only the Book's pages that differ from the Book that the ping named. One simulated run of 30 s had 160 feeders, 13 servers, the death of an allocator and a cut.

| | pongs with a Book | bytes each |
|---|---|---|
| whole, by position | 16,719 | 12,560 |
| whole, by number, which leaves out zeros | 16,719 | 9,180 |
| changed pages | 16,714, and 5 whole | 1,010 |

The first idea was to note the version at which each page last changed. That is wrong: a controller applies several entries at once, so a page can change and change back unseen by it, while the asker holds the version between. So a revision is made only against a Book that the sender has held. I feared that it would often lack that one, and it did 5 times.

The leader's record of the last minute now goes only to controllers. Each allocator still gets every feeder's steering and memory, since it may be given any feeder.

## Numbered fields

Each field has a number in its tag, and a zero is not sent. These are of 2,000 requests from a simulated site, with warm caches on a busy AMD EPYC, in four turns, each the best of 100 passes. None allocates.

| encoding | bytes | to encode | to decode |
|---|---|---|---|
| by position, as it was | 329 | 543 to 632 ns | 916 to 935 ns |
| by number | 343 | 522 to 541 ns | 718 to 768 ns |
| the frozen one, during an upgrade | 320 | 792 to 878 ns | 904 to 944 ns |

A bitmap of the fields that are present would be smaller, but a reader could not skip a field that it has dropped. Protocol buffers would need a second set of types and a copy. Neither was built.

## The upgrade

Release 064e19d skips whatever follows the last field that it knows in a struct. So the frozen encoding puts the newer fields there, by number. Two new programs then say the same in either encoding, and the choice of encoding can never change a decision. To leave those fields out would have been unsafe: a request with no pledge is taken for that of a node which has no allocation.

Servers change over when the format rises, except toward a peer that is still old. A node is answered by number once there are allocations, and writes as it was last answered. It stores nothing of this. So an agent that starts writes the old way until its first answer. One that has had no answer for 5 s tries the old way once a second, since the site may have been restored with the old release.

At first it tried that only with a request that fitted a packet. An independent tester (a model) restored a site with the old release, and a node with 32 jobs got no lease in the 20 s that it waited. A starting agent could also send a long request in fragments, though no live run showed one. In both cases a long request now goes in parts, beside a copy without its lists that only the old release answers. The copy asks for the lease as the whole does, so the books are the same.

## The nonce

The servers share one key, and their headers hold no counter, so their nonces differed only in 64 random bits. A repeat is likely after 2³² datagrams, which 45 servers send in about half a day. It would let somebody who had recorded both forge a pong. The new header has 128 random bits.

## What is left

A node with 64 jobs sends 600 datagrams a second, where one with a single job sends 13. It repeats every claim in every request, and asks ahead of every job's edges.
