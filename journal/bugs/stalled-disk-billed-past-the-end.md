# A stalled disk had a job billed past its end

**Found by** an independent tester (a model), on real processes. A job that drew 0.7 kJ was billed 5 kJ, more than its accelerators could draw between the start and the end that it showed. In a repeat with a frozen file system and simulated accelerators, a job of about 2 s was billed 520 kJ, and 40 kJ after the fix.

**Cause.** A supervisor holds a result back for up to 30 s while the disk does not take the log. The end is dated rightly, but the meter ran until the result came, and so counted idle accelerators.

**Fix.** The supervisor says at once, through the FIFO that later carries the result, that no process is left. The agent then stops the meter. The line is not JSON, so an earlier agent skips it.

**Cost.** One write to a FIFO for each task. Two polls lie on the way, so up to a second of idle draw is still billed.

**Rejected.** Taking the excess off when the result comes cannot work, since the leader has had the higher counts by then and a bill never falls.

**Tests.** `TestATaskIsKnownToHaveNoProcessWhileItsEndWaitsForTheDisk` in `runner`, and `TestATaskWithNoProcessLeftIsNotBilledWhileItsEndIsHeldUp` in `agentd`.
