# A test of errands raced its own deadline

**Found by** a developer (a model), when `TestAnErrandThatDoesNotSucceedLeavesNothing/is_late` failed once on a heavily loaded machine.

**Cause.** The test was at fault. Its errand has 3 s, and it waits for the errand to start three processes before it checks that they are killed. If the start takes longer than that, the errand is rightly ended with no processes, and the test waits for them in vain. The output of the first failure was not kept. Pausing the errand's supervisor for 3.2 s makes the test fail in this way, and reading the code showed no other.

**Fix.** An errand whose deadline comes before its processes must fail, and is followed by one with twice the time. The checks on the errand that has processes are the same as before. `TestAnErrandIsEndedWithoutItsCaller` had the same race, and shares the fix. Both pass with the supervisor paused.
