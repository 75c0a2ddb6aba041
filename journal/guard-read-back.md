# When is a lowered limit known to be down?

## The problem

Watts go to another accelerator or node as soon as the guard says that a lowering is done. Saying it late costs goodput on every
edge of every job; saying it early breaks the cap. The device may be slower than configured, fail a write, or be reset by its driver.

## Options

Each was judged by the property tests in `internal/power/guard`: 2,500 seeded runs against fake cards that are late by up to 2 s, fail reads
and writes, reset, or read back a limit before it is in force. After every step they compare the guard's charge with the highest limit
that is truly in force or on its way.

| a lowering is done when | result |
|---|---|
| the actuation time has passed | not built: a late device frees watts that it still draws |
| the read-back agrees | fails both property tests: a card may read back a limit before it obeys it |
| both | fails both as well. After 600, 2000, 600 a late device reads 600 because *nothing* has happened yet. Floor, raise, floor is what every lapse looks like |
| both, with a read taken for the oldest write in flight that it could be | passes, with the two mendings below; kept |

The second and third rows were measured by planting them in the finished code. The guard keeps up to eight writes for each
accelerator and charges the highest. It assumes only that a device applies writes in order.

## What went wrong on the way

- **A failed write ended its predecessor's charge.** With writes of 1500 (failed) and 600 behind a limit of 2000, seeing 600 dropped the
  2000 as soon as the 1500 was due, seconds earlier, although only the 600 had ever reached the card. A skipped write now takes the due
  time of the one that was seen. Seed 110 found it. The first guess, a reset hidden by a write, was wrong; the read before each write
  that it led to was kept, since such a reset would otherwise go unreported.
- **A write that nobody saw could pin the charge for ever.** A job that alternates between the same two limits leaves the guard a whole
  cycle behind, taking each read for the last cycle's. After an unseen write, the guard now asks for a watt less than a limit that is
  still in its list, so the next read is unambiguous. Failing that, it believes an agreeing read after 3 s.
- **The same unseen write made healthy cards look late** (seed 13). A card is late only if it shows none of the writes that could be in force.

## Cost

A raise frees nothing, so it gets no wake-up: it is seen at the next write or audit. Audits ride on orders. A guard with steady orders
therefore never wakes by itself, and a lowering costs one wake-up, 26 µs after a 50 ms actuation, the margin being for clock drift.
`go test -bench Order ./internal/power/guard` gave 0.13 µs for a renewal and 0.64 µs for an order that changes all of 8 limits, fake device
included, with no allocation, on one core of an AMD EPYC.

## Left open

A device whose read-back agrees while it still draws more is invisible to the guard; only its sensors can show that.

## Since then

This design rested on a wrong fact: NVML reads back what was written, at once, so a read-back never shows that a limit holds.
`guard-blocking-calls.md` has what replaced it. The last commit with it is 36032d4.

That replacement trusted the clock alone, and the tests of slow cards went with it. So a card that did show its lateness was freed all the
same, until the next audit up to 350 ms later. Now both count. Each write is followed by a read. A card that has once disagreed is followed write
by write (`lag.go`), and any other is treated exactly as before, so no simulated result moves. The three tests are back unchanged.

| for a card that is overdue | result |
|---|---|
| take what it shows for its limit, as for a foreign write | unsound. A lowering from that stale figure was a raise over the last write (seed 5008), and a late raise went uncharged (seed 53) |
| keep the written limit, mark the card bad, and write it again | passes 60,000 seeds of misbehaving cards and 10,000 of healthy ones; kept |

Waiting for the sensor before freeing any watts would cover NVML's cards too. It was not built: it adds the sensor's lag and refresh, about 200 ms, to every hand-back.

## The rules in detail, as of 0.6.0

A limit that is set out of band, as by the BMC, stays in force under splay's. The agent finds it within seconds of giving the accelerator a higher one, and names it in its log. `splay nodes` names the node's lowest, and so does the reason of a job that it holds back. It cannot be seen while splay's limit is lower, and is no longer named after half a minute of that. splay frees no watts for such a limit, since it may be lifted at any time.

If the disk takes not even an empty file, `splay floor` leaves your limit on a node that splay has never governed, and says so.
