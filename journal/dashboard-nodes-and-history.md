# The dashboard's nodes and history

The dashboard knew the last two minutes, and counted the nodes with a lease without naming the others. An operator could neither find the node that was down nor look at yesterday.

## Listing 50,000 nodes

| option | verdict |
|---|---|
| page through `ListNodes`, and filter in the browser | Not built: it is 50 calls for each refresh of each tab. |
| indexes in the replicated state | Not built: whether a node is down is not in that state, and no index finds part of a name. |
| **one walk of an immutable view, in a reader's turns** | Chosen. The controller's own loop only looks up a flag for each id. |

Sixteen clients made 800 searches by name and limit in 15 s in one run and 38 s in another, on a share of 1.5 busy cores.

Two wrong answers had to be refused. A controller that does not lead knows of no node that is down, so it answers `unavailable` where an empty list would reassure. A leader of the last release ignores the filters, which shows in an answer without counts.

## Drawing a range

Each interval is drawn level across its own time, as a band from its lowest reading to its highest. A line through the means would hide one sample of 70 kW among 36,000 of 40 kW, and would cross gaps. A browser test plants both, and checks the drawn shapes.

The first version took every step with no point for a gap. On real processes, the swing over two minutes then came out as grey stripes: it is recorded once a second, and the steps were 200 ms. A point now reaches back as far as its measured time. We found that in a screenshot, since the tests' ranges were too long to show it.

"The last hour" is the site's, since nothing requires a browser's clock to agree with it. The simulated site of the tests is days from the browser's clock, so they check that.

The report is a download. Its inline styles would need a looser policy than the dashboard's.

## What it costs

[Another entry](figures-of-earlier-commits.md#the-dashboard) has the last figures. The first run missed the target of 2 s twice, and the causes that we mended were both in the page:

| page | first run | change | second run |
|---|---|---|---|
| a month of one limit, among 12,500 series | 1.2 to 2.4 s | offer 100 series and a search, in place of a selector of all | 0.73 to 0.74 s |
| the site | 1.8 to 2.05 s | ask for the wiring as soon as the site is known to have one, and not a second later | 0.8 to 1.8 s |

The machine was busy with other work in both, so part of each difference is noise. In the first run a lease's round trip at the 99th percentile was 19 ms at rest, 29 ms under the searches and 37 ms beside the browser. Neither run had 50,000 live agents, or a month of events.
