# Writing limits side by side

**The problem.** The guard wrote one card's limit after another. At 45 ms a write, on a stand-in driver that locks each card by itself, `splay calibrate` gave an actuation of 410 to 560 ms and refused the node, since a lease has room for 350. By its formula, eight cards with a delay of 100 ms allowed 27 ms a write.

| option | eight writes of 45 ms, a lock for each card | the same, one lock for all |
|---|---|---|
| Always in turn | 360 ms | 360 ms, and a lowering waits for one write at most |
| Always side by side | 45 ms | 360 ms, and a lowering can wait behind seven raises that have begun |
| As calibration finds | 45 ms | as in turn |

Nobody has published which a real driver does, so the node is measured. `calibrate` prints `parallel_writes: true` if that at least halves the time and saves 20 ms. The guard could have found it out as it runs, but `actuation_ms` is a promise about one way of writing, so the two belong in the same section of the file.

**The bound changes with it.** The guard takes a lowering to hold after `actuation_ms` less the writes' part. Side by side that part is one write and not eight, and with the old formula watts are freed early. The guard's property tests run every seed in both ways, and catch that as a planted bug.

The setting is no part of the node's stored hardware, since no controller needs it.
