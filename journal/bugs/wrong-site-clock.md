# A wrong site clock made curtailments late, and could not be mended

**Found by** an independent tester (a model), on real processes with a stand-in wall clock. The controllers started two hours behind, and their machines' clocks were then put right. A curtailment for a date was accepted, and was to begin two hours late. With an allocator running, restarting all the controllers did not mend the site's clock.

**Causes.** A difference of over an hour between the two clocks was ignored, in the belief that an alert named it. There was no such alert. And a controller that had no site clock yet took one from any server, an allocator included.

**Fix.** Dates are covered by both clocks up to a day apart, which includes any mistake of zone. Beyond that a dated order is refused, since covering both could curtail a site for years. The refusal lets the client try another controller, in case only one machine's clock is wrong. An order with times from now is always taken. Only a controller's site clock is followed, and the packaged unit starts after `time-sync.target`. We have not run that under systemd, and by itself it waits for nothing: see [the later design](../site-clock.md).

**Cost.** While the clocks differ, a dated curtailment lasts longer by the difference. Events and history still go by the site's clock until the controllers are restarted.

**Tests.** `TestADateIsKeptByBothClocksOrRefused` and `TestAnAllocatorDoesNotCarryTheSiteClockAcrossARestartOfAllControllers`.
