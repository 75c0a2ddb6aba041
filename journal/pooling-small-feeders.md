# Small feeders pool their watts

All figures are simulated unless they say otherwise. The site has 210 nodes of 8 rough cards, at a nameplate of 1.4 times its cap, with no rating.

## The problem

Goodput was 0.884 on one feeder, 0.874 on 5, 0.864 on 15 and 0.843 on 42.

I first looked for a slow cause, which shares could have mended. With no striping, 15 feeders scored 0.8637 for 0.8635. With one speed curve for all jobs, the gap was 0.022 for 0.021. So the loss is that eight jobs' rests do not even out, and watts must move within a cycle.

## The options

Only the last was built. The others were rejected by reasoning.

| design | verdict |
|---|---|
| Recount all the time. | A recount takes over half a second and three writes, and a rest lasts about one. |
| One ledger for a group of feeders. | It would score 0.884. But groups must merge and split as caps are set, and silent nodes, failed cards, corridors and telemetry are all kept by feeder. |
| Mint more than the share, and cover the feeders jointly. | A standby cannot know how much of the excess is out. It would have to collect all of it before it could cover, so every failover would drop the feeders to their allocations. |
| **An import that only its server extends.** | The exported watts never leave their pool, and no other server need know of them. A failover costs only the imports. |

`lease/imports.go` has the invariant. The stored fact is each epoch's `Reach`, without which a feeder's cap could come into force over imports that were still running.

## What each step gained

One seed each, on 15 feeders and three controllers. Each row adds to the one before. Ballast is at most 0.01% in all.

| step | goodput | slowest job | swing |
|---|---|---|---|
| none | 0.8635 | 0.689 | 0.78 U |
| imports, and one level for a server's feeders | 0.8686 | 0.688 | 1.22 U |
| a recount takes the exports into its epoch | 0.8737 | 0.695 | 0.79 U |
| one market for their jobs | 0.8749 | 0.711 | 0.75 U |
| neighbouring feeders get one primary | 0.8795 | 0.727 | 0.73 U |
| a feeder takes its exports back before it imports, and stops trading while a recount waits for its watts | 0.8794 | 0.727 | 0.95 U |

| variant | before | now |
|---|---|---|
| 42 feeders of 5 nodes | 0.8433 | 0.8765 |
| each feeder's cap is 10% over its equal part | 0.8635 | 0.8793, and 0.8729 without the last step |
| each is 1% over | 0.8638 | 0.8634 before the last step, with no pooling |
| a rating of 1.25 for 10 s | 0.9315 | 0.9354, before the last two steps |

On real processes, 24 nodes on 12 feeders scored 0.935 with room under their caps and 0.914 without, while the leader was killed once. No lease lapsed. On 12 generated sites with 4 to 16 feeders, goodput changed by −0.0002 to +0.009, and the swing held on all, at 2.54 U or less.

## Wrong guesses

- I blamed the first version's small gain on the feeders' narrow bands. With no bands it scored the same. The exports stayed in the old epoch, so every close ended all of the site's imports.
- Feeders whose caps had almost no room lost 0.001 and a slowest job lost 0.04 by sharing a level that they could not follow. They now stay out.
- Groups on a site with allocators gave a few of those all the work, and leases lapsed when they were slow. Such a site now has none.
- At the common level, a feeder's nodes need never hand back the watts that its recount must burn. A scripted cut found that.

## Not built

A feeder with a named limit that can bind takes no part, since the limits count only the watts of sessions. Under a rating each feeder still aims its draw at its own share.

## The rules in detail, as of 0.6.0

Each feeder has a share of the site's cap, which follows its demand over some seconds. A small feeder has too few jobs for their rests to even out in that time. So feeders of up to 100 nodes that have the same server pool their watts: their jobs run at one level, and a node can borrow from any of them. On a site with ten feeders or more and no allocators, the leader keeps neighbouring small ones on one server, up to 256 nodes together.

A feeder never passes its own cap. It takes no part if that cap leaves it under an eighth more than its share above the floors, if a named limit can bind one of its nodes, or if the site is sealed. When the server fails, what was borrowed from other feeders ends within 500 ms, and the rest of each lease goes on.
