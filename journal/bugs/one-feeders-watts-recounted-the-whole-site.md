# One feeder's few watts recounted the whole site, again and again

In [a live run of 125,000 nodes](../where-the-time-goes.md#every-run), the leader opened about 13,400 recounts in 240 s, where a calm run has a few dozen. It heard as few as 54,000 nodes at a time, although all of them stood. It twice gave up a sound node of the giant, whose agents had no witnesses.

It began on two feeders whose agents' machine was starved by its host. Their sensors were probably late, so their accelerators counted as failed, and their shares rose by up to 3%. The division of the cap is exact, so each of the other 143 feeders lost 0.04%, and every one was recounted. A recount calls all of a feeder's nodes. The servers answered late, late nodes counted as silent, and the room for their allocations moved the shares again 2 s later. The log shows the shares and the reasons, and the rest is inferred.

| option | recounts, simulated: 7 sensors of one feeder of 48 fail twice |
|---|---|
| An exact division | 100 |
| A wider deadband | Not tried. The feeder does need the watts, and any change beyond the band still moves every share. |
| Keep some of the cap back for such needs | Not tried. Every job would pay for it all the time. |
| **A share may be off by 1%, and the difference goes to few feeders** | 13 |

It applies to a standing site of at least 16 feeders, and not while a cut or a newcomer waits. The price is that a feeder may have 1% less than its part of the watts above the floors, and a gang runs at the speed of its slowest feeder. That was not measured.

My first trials failed three sensors, and then all ten of a feeder, and neither moved a share. In simulation the servers are quick, so the loop does not close there. Of two later live runs, one moved no share, although a machine of agents was paused for 0.6 s. In the other, shares moved by themselves. That took 104 recounts, and was over within about a minute.

The mend is in `internal/power/lease/fewmoves.go`. The tests are `TestFailedSensorsRecountFewFeedersOfAStandingSite` and `TestFewMovesKeepTheSumAndEveryClaim`.
