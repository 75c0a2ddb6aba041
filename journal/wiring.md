# Limits beneath and above the feeders

A site could be told only a cap and one cap for each feeder. Making every rack a feeder works, but a feeder's share moves only by a recount, so racks then lose the pooling: on `halvard` with a limit on every two nodes,
12.5% over an even share, goodput fell from 0.978 to 0.955. Every figure here is simulated unless it says otherwise.

## The shape

Feeders stay the unit that has a ledger. A limit at or above them bounds a sum of charges in the Book. A limit beneath one is kept by its ledger, and `level` proposes within it.

The file says which limits are feeders. Working that out from the enrolled nodes would be friendlier, but a rack would then count as a whole feeder while its nodes were the only ones enrolled, and change keeper later. Nothing keeps a limit during such a change.

The racks cannot be in the Book, which travels in one datagram. Each node's record carries the allowances of the limits above it instead, and so reaches the allocators by the way that was already there.
The Book has only three versions for each feeder: changed, opened and kept. Even that costs room, so a wired site may have 350 feeders and not 512; 384 made a pong of 65,824 bytes.

## Keeping a rack through a takeover

The pools conserve a feeder's watts whoever serves them, because watts are alike. A rack's room is not: a standby that passes watts from one rack to another breaks it. All but the first of these were decided by reasoning.

| option | result |
|---|---|
| A fixed slice of the rack for each node | Any server can keep it. It scores 0.9727 where pooling scores 0.9762, and the slowest job 0.918 for 0.937. It also could not lend an idle node's slice. |
| A pool for each limit, conserved like the feeder's | It has the same proof as the watts. But a standby's pools start empty, so every rack is stuck at what it held until the mint, 1 to 1.4 s later. Each change of the tree or of a cap would need the pools mapped from one epoch to the next, or cost that stall on the whole site. |
| Nodes carry a ceiling beside their watts | Handing a ceiling back needs a second protocol, and new agents. |
| Whoever has all of a rack's sessions may raise | Unsafe: two servers can each believe so, from stale sessions. |
| Only the primary raises, and it counts each node at its peak until it has proof | **Kept.** The count is by node, so a new tree or cap only changes which sums it is in. No agent changes. |

The kept design needed four more rules. Each has a planted bug.

- A deposed primary can lease for 500 ms more, and a node whose agent restarts may go back to it. So a primary raises a node only after a majority has answered a ping sent since that session began, and its successor takes proof only after a majority has its Book.
- A restarted agent says that it holds nothing while its guard may still use the last grant. A count falls only on the word of an agent that has had a lease for a whole term.
- A controller with a stalled disk hears of the Book through pongs, but not of the nodes. It may neither raise by its old allowances nor say that the new ones hold.
- A primary forgets its counts if another may have served the feeder in between.

The third rule made a recount that never ended, since the leader moved no feeder that was being counted. A scripted test found that, and the random searches had not. They also missed two of the planted bugs in 2,000 seeds, which have scripted tests now.

What it costs: with the leader killed while it served one of two feeders, the draw fell by 6% of the site's for about 0.5 s, where without racks it fell by 1.7%. The worst minute's swing went from 1.32 U to 1.69 U.

An allocator of the last release would ignore all this. Pings and pongs therefore say whether their sender knows of racks, and one that does not is treated as cut off while there are any.

## Moving a node

What a file loosens holds at once, and what it tightens holds once a recount says so, as with a cap. Keeping both trees until then would protect a node that is switched live from one supply to another, but it needs two paths for each node.

A node that is listed on another feeder than its own counts at its peak there. Splitting a limit among feeders in proportion was the alternative. One part then rises while another falls, which needs a second phase; and a node cannot change feeder under a lease, since its watts belong to that feeder's epoch.

## Ratings

A feeder's epoch has one rating, so its nodes get the lowest of all the limits above and beneath it, and the lowest cap ÷ floors. A rating for each node would let one unrated rack cost only itself, but a standby would need the tree to give it.
A limit that its nodes cannot exceed at their peaks is left out. A file that has only such limits gave the same goodput, swing and writes as no file, on `twins-locked` and `short-stall`.

## Levelling within the racks

These are of a quarter of `halvard` for 150 s, on one seed. With no racks it scores 0.9778, with a slowest job of 0.936 and a swing of 0.52 U.

| design | goodput | slowest job | swing |
|---|---|---|---|
| The ledger alone, so that whoever asks first gets the rack's watts | 0.9686 | 0.863 | 1.17 U |
| A ceiling for each rack, of which the feeder's level knows nothing | 0.9718 | 0.931 | 1.19 U |
| The survey counts a job as needing only its ceiling, so the level rises for the others | 0.9745 | 0.917 | 0.82 U |
| The same, and neighbours make room 80 ms before a job computes | 0.9756 | 0.926 | 1.09 U |
| 150 ms before. **Kept.** | 0.9762 | 0.937 | 1.31 U |
| 250 ms before | 0.9760 | 0.937 | 1.46 U |
| 150 ms before, and wobbles three times as wide are shaved | 0.9751 | 0.923 | 0.85 U |

The swing is the price. A full rack cannot fill the feeder's valleys, so the wobble is wider than the draw target will shave. Shaving it all the same costs 0.001 of goodput, and was left out.

| scenario, with racks of two nodes at 12.5% over | goodput without | with | swing without | with |
|---|---|---|---|---|
| the quarter, rated 1.25× for 10 s | 0.9871 | 0.9848 | 0.53 U | 1.79 U |
| `rough` | 0.9449 | 0.9411 | 1.17 U | 1.22 U |
| `rough-surge` | 0.9875 | 0.9861 | 1.80 U | 1.95 U |
| `churn` | 0.9725 | 0.9698 | 0.75 U | 1.36 U |
| `cap-cut` | 0.8744 | 0.8742 | 2.68 U | 2.28 U |

Ballast was at most 0.21% in all of these, and within 0.03% of the energy with racks or without.

## A site with no file

`small`, and a variant with a rating, feeders' caps, a cut and isolated nodes, wrote the same `power.csv`, `jobs.csv` and `grants.csv` byte for byte before and after the changes to the ledger, the Book, `level`, admission and the meters.
