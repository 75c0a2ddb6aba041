# Running 2,000 agents faster than real time, and the same way twice

## The problem

The simulator has to run the product's own state machines, replay byte for byte, and do `halvard` at five times real time. Every agent ticks, asks, and orders
its guard tens of times a second. The first version that worked ran the first 40 s of `halvard` at 2.0 times real time on one core (8efa9bd).

All timings here are of those 40 s, on a 32-core AMD EPYC virtual machine that other work was using. They are single runs unless a range is given.

## One core

The profile was flat, and its top was first touches of memory: an event is for a node that has not run for tens of milliseconds, and 2,000 nodes do not fit the cache.

| option | result |
|---|---|
| a history of limits for each accelerator (8efa9bd) | 20.3 s; looking a limit up was the top line, at 8.8% |
| one history for a node, with a mask of accelerators on each step, stored inside the node (4778735) | 16.7 s; kept |
| huge pages for the heap, by `madvise` | 17.7 s against 16.7; at 50,000 nodes 51 s against 53 for 4 s. The guess was that misses in the TLB were the cost. Dropped |
| a fixed time step for the plant | not built: the cap is judged at its highest instant, which a step would blur |

After that the simulator and the plant are about a quarter of the time. The rest is the product: the guard 25%, the rest of the agent 30%, the allocators 15%.
No more work on the simulator could reach five times on one core.

## One core again

By c5e4e74 a run took twice as long, and every experiment on the control code waited for it. The profile was still flat. The plant, the agenda and the simulator
were 13 to 30% of it and the collector under 3%; the rest was the product.

These are processor seconds with one worker, three runs each in turn, on an otherwise idle virtual machine. Its host moved them by up to 15%, so only the first change
shows clearly in a whole run. Each is by itself unless the row says otherwise, and none changes a byte of the records.

| | 15 s of `halvard` | 15 s of `rough` | 300 s of a small generated site |
|---|---|---|---|
| c5e4e74 | 13.1, 13.4, 13.4 | 11.7, 10.7, 11.2 | 4.6, 5.0, 4.3 |
| huge pages for the heap; kept this time | 12.2, 12.5, 12.5 | 10.6, 10.4, 10.3 | 4.4, 4.5, 4.4 |
| the agenda as a tournament, not a heap; kept | 13.4, 15.4, 12.7 | 10.6, 12.4, 9.4 | 4.8, 4.3, 4.1 |
| both | 12.3, 13.9, 11.6 | 10.0, 11.3, 8.8 | 4.6, 4.3, 4.2 |
| both, and a profile-guided build | 12.4, 13.2, 9.7 | 9.9, 11.3, 7.7 | 4.5, 4.7, 4.0 |
| `GOGC=400` | 15.0, 14.8, 10.8 | 12.0, 12.8, 8.5 | 4.8, 5.1, 3.5 |

The tournament takes 21 ns for a change among 2,000 where the heap took 85 (`BenchmarkPostponeTheFirst`), and the heap was 2 to 5% of the profile.
The profile-guided build was dropped: its gain is within the noise, it goes stale with each change to the control code, and it recompiles every library for the one binary.

## One core a third time

The aim was 0.6 of c5e4e74's processor time for all of `halvard`. **It was missed: the figure is 0.82.** On an idle virtual machine, in turn, c5e4e74 took 273, 283 and 270 s,
and 655b2dd took 241, 223 and 221 s.

The work was steered by the first 25 to 60 s of `halvard` on a machine with a load of 30 to 60, where the same two builds side by side gave 0.58 to 0.60. That was the mistake:
nearly all of the gain is in waiting for memory, and the whole run on an idle machine was timed only at the end. Those first 25 s give 0.74 on the idle machine (20.5, 19.3 and 17.7 s
against 14.0, 14.3 and 14.4). So most of the difference is the machine: neighbours slow the old build down and hardly slow the new one. The rest comes later in the run, where a simulated
second costs the new build a tenth more than at first and the old one no more. That was not profiled. The new build burns five times the ballast there, which is the first suspect.

### The roofline

Each second, a node of `halvard` takes 51 steps. It sends 14 requests, makes 27 readings of a task (286 of a card), 29 plans and 15 orders, and its guard makes 234 calls, of which
151 are writes. Its allocator surveys its claims 179 times. Few steps do nothing. A site of 16 such nodes fits the cache and spent about 160 µs a node-second in its nodes, where 2,000 spent 320;
the survey takes 140 ns a claim in the cache, or 25 µs. So with no wait for memory at all, and these events, a node-second costs about 200 µs on the busy machine, against 500 for c5e4e74.
The goal of 0.33 needs fewer events, which is a change to the control.

### What each change gained

All are on the busy machine. Two runs there differ by 10%, so the figures marked † come from one process that switched the change on and off by turns and timed each side.

| change | gain by itself | |
|---|---|---|
| prefetch a node's whole footprint, found by reflection, before it runs | 23% of the nodes' time on `halvard`, 30% on `rough-surge` † | kept |
| also for a reply, a millisecond after its last step | 7 to 8% more of the nodes' time † | kept |
| the same on a site of 104 nodes | a loss of 4 to 9% † | so only from 300 nodes |
| plain loads, or prefetches to the second level | 13 to 18% slower than prefetches to the first † | dropped |
| fetching the next node while one runs | 1% † | dropped |
| prefetch what the plant's next steps use | 38% of the plant's time, 16% on rough cards † | kept |
| a node runs on while it awaits no reply | 49 visits a second become 26; 8.5% of all on `halvard`, 7% on `rough-surge`, 4% on 227 nodes † | kept |
| a feeder's claims side by side | the survey went from 7.8 to 4.5 s of a 60 s run | kept |
| the guard visits only the cards that need a write; repeated sums taken out of loops | within the noise | kept |
| each level's knot found once for a claim's ramps | none: 110 to 143 µs for 800 claims became 115 to 156 | dropped |
| prefetching in the allocator | about 1% | dropped, to keep assembly out of the product |
| a profile-guided build | 4%, for 200 processor seconds of compiling | dropped again |
| planning a feeder every 20 ms, not 10 | half of the survey, estimated at 6% of all | dropped |

The slower plan cost nothing on average over 100 generated sites: goodput moved by −0.0002 ± 0.0005, and the swing by −0.005 ± 0.011 U. But a quarter-size `giants-limit` broke its
swing budget (0.91 MW against 0.81), and `rough-twins` went from 1.9 to 2.4 U. One seed cannot tell that from chance, and the swing matters more.

Only running ahead changes the records. The meter counts a write up to the sensors' lag sooner. The plant also advances at fixed instants now, so that a test can require the same run with and without
running ahead; that moves by up to 2 ms when a node hears that a task has ended.

## Many cores

| option | result |
|---|---|
| a world for each feeder | not built: a controller serves several feeders, gangs span them, and failover moves them |
| let a node run ahead until it needs a reply | not built: allocators must see requests in time order, so replies and all that follows from them stay on one thread |
| windows as long as the network's delay, lanes of nodes side by side | kept |

A window of `halvard` holds about 200 µs of work, which is too little for channels. The steps were:

| | 2 workers | 6 workers |
|---|---|---|
| workers poll without end, and half the cores are used by default (8efa9bd) | | 3.5× |
| they sleep after 200 µs, and the default is one (29a8741) | 2.5× | 4.8 to 5.0× |
| the controllers' worker takes a lane when workers are few; the plant advances every 2 ms, not 5 (832ff37) | 4.0× | 6.0 to 6.1× |

Endless polling was a mistake on a shared machine. Several runs at once took the load to 150 and starved everything else, since every worker spun while one
was descheduled. The plant's stride mattered because a 5 ms step takes longer than the workers poll, so that they fell asleep after each one.

What is left on one thread is the controllers and the plant, about a quarter of the work. A lane for each controller was considered and not built: most of
their time is the allocator's plan, which comes in bursts longer than a window, so the others would wait for it all the same.

## Replay

Each process has its own random stream, and an inbox ordered by time, sender and the sender's count. A phase's length is a function of the job's seed and the
phase's number, not a draw from a stream, so two policies meet the same jobs, and two plants that share a gang agree. A test compares all the records of a faulty,
churning run on one worker and on four.

## Checking the checker

Each verdict has a test that plants its breach, and one on the other side of the line where there is an excuse. The meter is compared with looking at every node in
every millisecond, and the sensors with the meter. On 150 random small scenarios with every kind of event, a second implementation of the verdicts agreed on all of splay's runs.
Under `static` it differed in 12: in a verdict once, and otherwise only in the swing in units of U. The likely cause, not proved, is that the comparison policies start jobs
and change caps exactly on a row's edge, which floating-point division can put in the row before.

## Speed at 36032d4

On a 32-core AMD EPYC virtual machine with other work on it, one run each. These were timed at commit 36032d4, and the present agents take about twice as long.

| `splay sim scenarios/…` | `--workers` | time | |
|---|---|---|---|
| `halvard.json`: 2,000 nodes for 360 s | 2 | 89 s | 4.0 times real time |
| | 6 | 58 s | 6.2 times |
| `halvard-10x.json`: 50,000 nodes for 180 s | 3 | 21 minutes | 1.7 GB |

On one core, a node costs 181 µs for each simulated second in `halvard` (2.8 times real time), and 205 µs in `halvard-10x`, whose nodes are smaller
(`go test ./internal/lab/sim -run '^$' -bench Site -benchtime 5x -timeout 20m`).

The plant runs on one core. For 2,000 nodes of rough cards, reading every sensor ten times costs 7 ms for each simulated second. Writing every limit twice
brings that to 90 ms, since a write settles in four steps (`go test ./internal/lab/plant -run '^$' -bench Rough`).

Time moves in windows as long as the network's delay, inside which no process can affect another. Workers take lanes of nodes through a window side by
side, while one takes the controllers. Each process has its own random stream, and its inbox has an order that does not depend on the lanes.
