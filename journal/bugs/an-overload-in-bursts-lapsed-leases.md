# An overload in bursts lapsed leases again and again

Developers (models) saw it on real processes, whenever `tools/overload` loaded the controllers to 150%. [Several attempts](../overload.md) had not ended it.

**Cause.** A trial build logged each server's gate twice a second. A starved server keeps up for seconds at the slowest pace, and then falls behind for half a second. A resting feeder rode most such bursts out. But the gate rested one only after nine congested checks in a row, by when the leases had lapsed, and it let the feeder go after 2 s. The simulator's overloads had been steady, so it had never shown this.

**Fix.** While an overload stands, the first request that comes too late rests a feeder. None is let go until the queue has been gone for 8 s.

These are live runs of 40 nodes with 64 jobs each, whose three controllers shared 19% of one core. That is about 200% of their capacity. Each figure is the lapses in 23 s of one run.

| trial build | lapses |
|---|---|
| as it was | 127, 156, 252, 287, 345 |
| A node's copies for other servers fit one datagram, and it repeats an ask half as often under a pace. | 251, 348 |
| The same, and a server answers requests that are up to 300 ms old. | 192, 205 |
| **Feeders rest early and long.** | 25, 36 |
| That, with the late answers | 87 |
| all of them | 14, 31 |

**A wrong guess** was that a server shed some parts of a long request and opened the others. The log showed whole bursts shed. The other changes gained too little to tell from the noise, and were not kept.

The lapses that were left came with the feeder already at rest, when a controller with 6% of a core missed half of its rounds of pings. Such a server cannot carry its nodes at any pace.

At 150%, the tool's whole run of those nodes had 87 lapses before the fix and 2 after it.

**Left open.** One run of 2,000 ordinary nodes still had two bouts, the first of which came 9 s after the last lapse. That fits a feeder's being let go in a lull. Feeders now rest for as long as the overload has lasted, up to two minutes, which `TestAnOverloadThatReturnsKeepsItsFeedersRestingThroughTheNextLull` shows. With a burst every 12 s, two simulated runs of 300 nodes lost 157, 24, 2, 0 and 0 leases, and 150, 6, 7, 1 and 0. A wait of twice the longest lull was built too, and did no better at the second burst. Neither can tell a first lull from the overload's end, so `TestAnOverloadWithLongLullsCostsFewLeasesOnceItStands` is still expected to fail.

A later attempt used the letting go as a probe, and rested the feeder again as soon as the queue came back. At the test's period of 12 s, 35 nodes lapsed at once, as before. Resting it again a step sooner made that 53 to 87 over eight periods from 9.5 to 20 s, against 22 to 50, which was not understood. Never letting go gave 0 at every period, and so would a lull that the test cannot outlast, but either only moves the cost. A server would have to know its time for each request while it has no queue, and its queue's waits do not tell it that.

**Cost.** Feeders go on resting for between 8 s and two minutes after an overload, where it was 2 s. Their jobs meanwhile run as under an equal cap.

**Test.** `TestAnOverloadThatComesInBurstsCostsFewLeasesOnceItStands`. Without the fix it was seen to fail, with 138 of its 300 simulated nodes lapsed at once.
