# A new allocator swung the site

**Found by** an independent tester (a model), on real processes with simulated accelerators.

**How it showed.** The controller that served a feeder was killed within a minute of many jobs ending, of a ramp, or of ballast being lit. Its successor swung the site by 7 to 11 U.

**Cause.** The band's history died with its allocator. The successor got two undated extremes and spread them over a whole minute, without the falls and rises that had been allowed. It did not know of the ballast on idle cards or of a stall's alarm. Its first round also took the minute for lost, because its lowest draw was still 0.

**Fix.** Twice a second a feeder's primary sends every other allocator a `level.Memory`: the band's history by the second, the state of the watch for stalls, and the standing ballast. One that gets most of the feeder's nodes goes on from it. A primary that has only just started is sent the Memory by the others. In simulation the three cases now swing by 2.2 to 2.6 U.

**Cost.** The datagram between allocators has a new field at its end, of about 1.8 kB for each feeder and peer twice a second. An allocator that takes over from one of the last release gets no Memory. It waits up to a second, and then begins from the present draw.

**What failed.** With the primary as the only sender, a controller that was given its feeder back just after it restarted had heard nothing, and swung by 3.4 U in a stall.

**Test.** `TestANewAllocatorHoldsTheSameBand` in `internal/lab/sim`.
