# Power smoothing delayed a floor, and took over the site's own

**Found by** a reviewer (a model), who read the source. All figures here are from the stand-in driver, and none of this has run on a real card.

**A least draw was one call of the guard, and up to seven of the driver.** The guard starts a write only if one write fits before its lease ends, and a card's floor waits for its call. So the floor could be five writes late. Now `device.Stepwise` makes one write a call, and the guard calls again, after any lowering that is due. A floor that was begun is finished before a newer one, or a stream of orders would never let one act. Keeping room for six writes was rejected: on slow cards a lease never has that much. The cost is that the cards of a node take turns, so the first begins to burn later. The tests are `TestOnAStandInDriver` ("a guard's call makes one write") and `TestALeastDrawOfManyWritesIsFinishedUnlessTheLeaseEnds`.

**A guard switched off smoothing that the site had switched on,** and moved the card to splay's preset. Now smoothing that is on with any other preset is left alone, and a least draw there is an error, so `splay calibrate` tries the filler instead. The test is "the site's own smoothing is left alone".

**Two more faults no longer show.** The preset's own ramps are replaced before it is used. The backstop, the next guard and `splay floor` each clear a floor that a killed guard has left.

**What the last preset held was lost, and it stayed the active one.** `nvml.h` and the NVML reference say only that the fields are "for a given profile", not how one is given. It could be the field's scope or the active preset, and a wrong guess would write one preset's values over another's. So splay makes both name the last preset while it reads, with smoothing off, and then chooses the former one again. `splay calibrate` and an agent that may burn put the values in `own-presets.json` before their first power floor, and never replace them until they have been given back. The guard's calls are unchanged. `TestTheLastPresetOfPowerSmoothingIsGivenBack` shows it against a mock of each reading, and `TestStandInCardsGetTheirPresetBackFromCalibrationAndFromTheAgent` on real processes. A driver that refuses the read gets a warning, and its preset is lost as before.

Smoothing is never switched on again, since one that is found on with the last preset may be a dead guard's. A card whose own smoothing is on with another preset is not read, so nothing is on record if the site switches that off while the agent runs. The ramps are written back in the unit in which they were read, which this release's `nvml.h` gives as mW/s for both; NVIDIA's Python bindings document W/s for the write.
