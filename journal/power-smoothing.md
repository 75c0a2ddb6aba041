# Power smoothing delayed a floor, and took over the site's own

**Found by** a reviewer (a model), who read the source. All figures here are from the stand-in driver, and none of this has run on a real card.

**A least draw was one call of the guard, and up to seven of the driver.** The guard starts a write only if one write fits before its lease ends, and a card's floor waits for its call. So the floor could be five writes late. Now `device.Stepwise` makes one write a call, and the guard calls again, after any lowering that is due. A floor that was begun is finished before a newer one, or a stream of orders would never let one act. Keeping room for six writes was rejected: on slow cards a lease never has that much. The cost is that the cards of a node take turns, so the first begins to burn later. The tests are `TestOnAStandInDriver` ("a guard's call makes one write") and `TestALeastDrawOfManyWritesIsFinishedUnlessTheLeaseEnds`.

**A guard switched off smoothing that the site had switched on,** and moved the card to splay's preset. Now smoothing that is on with any other preset is left alone, and a least draw there is an error, so `splay calibrate` tries the filler instead. The test is "the site's own smoothing is left alone".

**Two more faults no longer show.** The preset's own ramps are replaced before it is used. The backstop, the next guard and `splay floor` each clear a floor that a killed guard has left.

**What the last preset held was lost, and it stayed the active one.** `nvml.h` and the NVML reference say only that the fields are "for a given profile", not how one is given. It could be the field's scope or the active preset, and a wrong guess would write one preset's values over another's. So splay makes both name the last preset while it reads, with smoothing off, and then chooses the former one again. `splay calibrate` and an agent that may burn put the values in `own-presets.json` before their first power floor, and never replace them until they have been given back. The guard's calls are unchanged. `TestTheLastPresetOfPowerSmoothingIsGivenBack` shows it against a mock of each reading, and `TestStandInCardsGetTheirPresetBackFromCalibrationAndFromTheAgent` on real processes. A driver that refuses the read gets a warning, and its preset is lost as before.

Smoothing is never switched on again, since one that is found on with the last preset may be a dead guard's. A card whose own smoothing is on with another preset is not read, so nothing is on record if the site switches that off while the agent runs. The ramps are written back in the unit in which they were read, which this release's `nvml.h` gives as mW/s for both; NVIDIA's Python bindings document W/s for the write.

## The hold time, the drivers' numbering, and whose smoothing it is

**With a hysteresis of 0 the floor held nothing when it was needed.** splay wrote 0 so that a least draw would end at once. But the hysteresis is how long the circuit keeps its floor once the card's work has stopped. `nvml.h` gives only its unit. The meaning is from second hand: a reviewer's (a model's) reading of arXiv:2508.14318, which calls it the stop delay, and a public model of NVIDIA's application note DA-12033-001, which has it as the delay before the ramp down. The note itself could not be had. splay now writes ten minutes, which is the longest value found in public, in a test of a stand-in, and ends a floor by switching the circuit off. Whether that ends it at once is not documented. `splay calibrate` times it, on idle cards, and falls back on the filler if it does not. That public model also bounds a ramp by the card's rating per second, so a real card may well refuse splay's ramps; the result is the filler too. The stand-in driver now keeps a floor only for the hysteresis, and the old value fails its test.

**Drivers 575 and early 580 number the fields from 256, not 251** (NVML's known issues). There splay read a count of slowdowns as "off", and `calibrate` took a site's smoothing from on with preset 1 to off with preset 4. A table of versions was rejected, since nobody lists which builds have which numbering. The count of presets is 5 under only one of the two, so splay looks for it, and writes nothing if it finds none.

**Smoothing that the site had switched on with the last preset was taken for a dead guard's.** Now the card carries the mark: a ramp of 50 kW/s, which smooths nothing. splay switches the circuit on only after it has read that back. The last release wrote the same ramp, so its floors are still cleared. This replaces what is said above of smoothing that is on with the last preset.

**The ramps' unit** is W/s for a write in the older headers and mW/s in the newest. splay writes mW/s, reads back, and tries W/s if that differs, both for its own ramps and for those that it gives back.

A seeded search draws the driver's numbering and unit and the site's preset, and kills the guard between writes. It found one bug in the first version: a new guard wrote its ramp, in the wrong unit, over a floor that stood, and so took the mark off it. A guard that finds a floor standing now switches it off before it prepares the preset.
