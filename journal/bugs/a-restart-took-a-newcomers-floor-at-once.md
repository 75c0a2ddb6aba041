# A restart took a newcomer's floor at once

**Found by** an independent tester (a model). The only controller of a sealed site restarted while a new node waited, and the draw fell by 18.6 kW under a limit of 4.

**Cause.** The leader's lease plane learns that the site is sealed from the first steering. After a restart it planned recounts before that had come, as if the site were not sealed.

**Fix.** The controller tells the lease plane whether the stored state is sealed, and the leader of such a site plans nothing until it has the contract. A first attempt waited on any site where a floor was pending, which needlessly tied the recounts of unsealed sites to the steering, and failed the allocator's tests.

**Cost.** The first recount after such a restart comes up to a tenth of a second later.

**Test.** `TestANewcomerWaitsThroughARestartOfTheControllers`.
