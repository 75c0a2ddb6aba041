# A run of removals kept all the freed watts back

**Found by** an independent tester (a model), as a regression from [giving no freed watts to jobs under the least level](least-level-took-freed-watts.md).

**How it showed.** Eight nodes of one feeder were removed, a few seconds apart, under a tight cap. A job that was admitted on the other feeder stayed at its floor for 31 s.

**Cause.** Watts that leave a feeder's floors stay in its share for 5 s, but the feeder had one timer, which every fall renewed.

**Fix.** Each fall has its own time, so its watts are handed out 5 s later whatever follows. It costs nothing.

**Test.** `TestFreedWattsAreHandedOutThoughRemovalsGoOn`.
