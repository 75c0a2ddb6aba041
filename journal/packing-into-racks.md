# A job of 16 accelerators was spread over three empty racks

## The problem

Placement knew only feeders, and striped any job of four nodes or more across all of them, so that others could offset its swing. A prospective customer (a model) found jobs of 16, 32 and 72 accelerators each spread over three empty NVLink racks, with ranks alternating between them.

## The design

The wiring names each node's NVLink domain and leaf. A gang takes the tightest domain that holds it, or else the roomiest until one holds the rest, which is the fewest. `--within`, `--segment` and `--nodelist` are the same search with fewer choices.
Preemption and backfill already asked the real placement what would fit, so they know every constraint with almost no code of their own.

| option | outcome |
|---|---|
| make each domain a class of node | Not built. Each job walks the classes, and each of its nodes does so again: 7,000 × 32,768 steps for the largest job. |
| **a second index, brought up to date only when a search needs it** | Kept. A site with no wiring and no requests never builds it. |

A job that fits one domain costs a look at one domain on each feeder. A larger one sorts the domains that have room, and a job with a list walks its list: 1.3 ms a job for 504 names.

## How long to wait for a rack

On a full site nodes come free one at a time, so packing without waiting packs little. These are simulated: the ITP trace on 56 racks of 18 nodes of 4, overloaded by a quarter, one week.

| wait for one rack | in one rack: all jobs | on several nodes | on over two | in use |
|---|---|---|---|---|
| racks unknown | 93.1% | 20.9% | 4.9% | 98.7% |
| none | 95.9% | 52.8% | 15.3% | 98.9% |
| 5 minutes | 98.4% | 81.9% | 14.5% | 97.6% |
| 30 minutes | 99.4% | 92.5% | 24.7% | 97.7% |
| 1 hour | 99.5% | 94.6% | 44.7% | 97.3% |
| 1 hour, or until no job has ended for 5 minutes | 99.4% | 93.6% | 43.8% | 97.4% |
| **90 minutes, or the same** | 99.6% | 95.1% | 54.5% | 97.1% |
| 2 hours | 99.8% | 97.6% | 75.1% | 95.7% |
| 6 hours | 99.9% | 99.1% | 90.7% | 90.8% |
| for ever | 100% | 100% | 100% | 89.6% |

The target was 95% of jobs in one rack and 94% in use. My first choice, 5 minutes, met it only because nine jobs in ten have one node: it did nothing for the jobs that the complaint was about. Even now, four in ten of the larger jobs are spread on an overloaded site, unless they say `--within`.
The rule of the lull costs a point, and spares a job on a quiet site a wait that would bring nothing. With ten users, the chosen rule has 92.8% of the jobs on several nodes in one rack, and 96.3% in use.

## What it costs

The simulator has no network, so these show the cost and none of the gain. The first two sites have 576 nodes of 4 in 32 racks, on 4 feeders, with four racks to a leaf, and two seeds. Scenarios cannot name domains, so a scratch build gave them by the nodes' numbers.

| site | placement | goodput | slowest job | swing | ballast |
|---|---|---|---|---|---|
| jobs of 4 to 144 | spread | 0.972, 0.971 | 0.94 | 1.2 U | 0 |
| | by rack | 0.972, 0.971 | 0.94 | 1.2 to 1.3 U | 0 |
| | by rack and leaf | 0.972, 0.971 | 0.94 | 1.2 to 1.3 U | 0.06% |
| with jobs of 576 and 288 | spread | 0.971, 0.969 | 0.94 | 1.0 to 1.1 U | 0 |
| | by rack, from each feeder in turn | 0.969, 0.966 | 0.93 to 0.94 | 1.1 U | 0 |
| | by leaf, neighbours first | 0.952, 0.949 | 0.88 | 0.9 to 1.0 U | 0.04% |
| | **by leaf, from each feeder in turn** | 0.959, 0.959 | 0.91 | 1.0 U | 0.3% |
| 12 racks, each a feeder, three seeds | spread | 0.958 to 0.965 | 0.93 to 0.94 | 1.0 to 1.2 U | 0 |
| | by rack | 0.943 to 0.945 | 0.88 to 0.90 | 0.9 to 1.0 U | 2.6 to 3.0% |
| the same half full, with racks capped at 87% of peak | spread | 0.499 | 0.98 | 2.2 U | 0.06% |
| | by rack | 0.486 | 0.92 to 0.93 | 1.3 to 1.6 U | 1.5 to 1.9% |

I expected packing to raise the swing. It does not, since each feeder still keeps its own band. But a job that fills its feeder has no counterweight there, and pays in speed and ballast. That cost is the leveller's to win back, by letting feeders offset each other.

## Feeders as racks

The customer had no way to name racks but as feeders. So where the wiring names no domain, feeders of up to 72 accelerators are taken for racks. That is a guess, and can cost the two points above. So it never makes a job wait, never applies to a job that may be split, and never satisfies `--within`.

## The rules in detail, as of 0.6.0

A job that fits one NVLink domain is packed into the one that it fills best. A larger one takes as few as it can, and keeps to one leaf if that takes no more. Nodes that have only a leaf are packed by leaf. Where a feeder's cap would slow the job, a domain with watts to spare comes first. Ranks are numbered leaf by leaf and domain by domain.

If no single domain has room for a job that would fit one, it waits for up to 90 minutes, and then takes the fewest that have. It stops waiting once no job on the site has ended for 5 minutes, or if it can preempt its way onto scattered nodes only. A job with `--split` or `--nodelist` is packed if there is room, and does not wait for it.

If the caps could power a job only just, one that uses `--within`, `--segment`, `--nodelist` or `--exclude` may be refused although some choice of nodes would do. It is judged by its largest part, on the nodes of its model that need most.
