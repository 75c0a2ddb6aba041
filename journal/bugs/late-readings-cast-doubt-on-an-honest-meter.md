# Late readings cast doubt on an honest meter

This bug is open.

**Found by** seed 1130 of `TestStoreSearch`. The nodes' telemetry lags by 2 s from 60.4 s to 64.4 s, beside a giant whose cycle is 1.3 s. At 65 s the store or its meter is doubted, though both are honest. The cap and the grid's limit hold.

**Cause.** It has not been traced. The meter is probably compared with readings that are of another part of the giant's cycle.

**Test.** `TestAnHonestMeterIsNotDoubtedBesideLateTelemetry`, which is expected to fail.
