# A plant with cards like real ones

## The problem

The first plant gave every card one delay, an honest flag and a read-back of the limit in effect. splay's gain over a static cap was measured on that, and
vanished on a trial plant with slow writes, held sensors and cards that differ. The plant also had to burn ballast and to meter each feeder and each node
without a lease, since a surge rating is judged on those.

## Where the draw is worked out

The first plant worked out the draw for each gang, in one multiplication while all its cards drew alike, and a sensor looked back through the gang's regimes and
the node's limits. Ballast, feeders and leases all belong to nodes, and with uneven cards no two draw alike. Keeping that shortcut would have needed a second
path for nodes with ballast, a third for nodes without a lease, and a split of each gang by feeder. That was thought through and not built.

Now a gang only publishes its regime, and each node whose cards may have changed is measured once at the end of the instant. The same row of watts serves the
sensors and the meter, so they cannot disagree. On `twins-lag`, whose cards are all alike, a run went from 172 to 191 s of processor time (one run each, side by
side on a busy machine), and goodput stayed at 0.9843.

A write that settles is four events, and they are what costs. On `rough-surge`, under the first agent's many writes, the plant was 32% of a run and reading the
sensors under 2%. Most of that is waiting for memory. Putting all that a step touches into one 64-byte record for each card, and measuring a node only if a
card's draw really moved, took `BenchmarkRough` with two writes a card a second from 108, 107 and 95 ms to 100, 90 and 82 ms, run alternately.

## What the format left open

| question | answer | why |
|---|---|---|
| Is a write a raise against the limit in effect, or the one last written? | last written | Otherwise a write that takes back a pending raise would count as a raise itself, be delayed, and pass the operator's true bound on lowering |
| What does a stalled job draw? | what its exchange, or its long pause, draws | It is still in that phase. It makes no progress |
| When is a feeder's debt taken? | at the end of each 100 ms row | Draw and grants reach the meter on separate timelines. Adding both into one cell for each row needs no queue to join them. The site's debt is taken the same way |
| What is `fixed` granted? | the cap | Its limits add up to more than the cap, and the question is only whether its draw keeps to it |

## Checks

On seed 1 of `rough`, `static`, `averaged` and `uncapped` score 0.907, 0.962 and 0.997; the trial plant gave 0.905, 0.961 and 0.997.

The judge was compared with an independent referee on 96 runs. Their verdicts differed once, by design: a comparison policy has no processes, so it is not
required to lose leases in a blackout. One figure differed once, 1.575 U against 1.552, because the referee's floating-point division put a job that starts
exactly on a row's edge into the row before.

Live, on 60 nodes with writes that block, `scenarios/live/rough-surge.json` scored 0.9033 against 0.9015 in virtual time, at 3.36 writes a card a second in both.

## What went wrong

The fault search checked each node's limits by reading them back. Once a read-back gave the value last written, that check passed without looking at what the
cards obeyed. Pointed at the limits in effect, it failed 6 of 155 seeds at once: the guard allowed for 500 ppm of clock drift where leases allow for 2,000, and
so gave watts back a fraction of a millisecond early. The old read-back had hidden that.

A test expected a stuck card to push a node without a lease over its floor. It does not while its gang has other cards at the floor, since it then draws only what their pace needs.
