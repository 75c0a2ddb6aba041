# Revisions of an event erased earlier curtailments from the report

**Found by** an independent tester (a model). After 480 revisions of an OpenADR event of 96 intervals, a curtailment that had been missed was in no report.

**Cause.** Every interval of every revision was stored, in a stream of 10 MB that drops its oldest. The report judged only the curtailments whose orders were left.

**Fix.** An order is stored once it has begun to hold. The stream has 40 MB, since a year of quarter hours alone came close to 10. If an order has had to go all the same, its series is a finding of its own.

A second tester (a model) broke this across an upgrade. 18f9e967 had stored a scheduled order, and its withdrawal was never stored, so the report called it due. A withdrawal now amends the record if there is one. The founding in the key also gave one order two records when the releases took turns to lead, so it is now there only for an order from before a restore. `TestAnOrderThatTheLastReleaseStoredIsReportedAsItEnded` has both.

**Cost.** The history may take 35 MB more. A stale report from a controller with no majority lacks a curtailment that began during the outage, until there is a leader again.

**Test.** `TestLaterOrdersEraseNoMissedCurtailment`.
