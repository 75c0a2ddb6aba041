# The report hid a dead meter

**Found by** an independent tester (a model). A limit's meter sent nothing in the period, and the report had no word of it.

**Cause.** The report learnt of a series only from its readings.

**Fix.** The leader records which limits have a meter. Each has a finding, which is "not measured" if it sent nothing, and its gaps. Taking the list from today's wiring would have been wrong for past periods.

`TestAFollowerReportsOnLimitsMetersAndCurtailments` waited for the meter's finding to exist, which it now does before the first reading. It now waits for the reading, and asserts the same.

**Cost.** None.

**Test.** `TestAMeterThatSendsNothingIsAGap`.
