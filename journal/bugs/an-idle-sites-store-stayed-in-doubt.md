# An idle site's store stayed in doubt after standby

**Found by** an independent tester (a model). After a moment of standby on an idle sealed site, the status said for good that the store had not followed its orders.

**Cause.** A store in doubt is counted on for [the power that it has shown](../trusting-a-store.md#counting-on-what-it-has-shown), and an idle site never asks for all of it.

**Fix.** A store that has only reported standby is counted on as before once it has kept the trial's narrower band for a minute. Any reading outside that band begins the minute again, so a store that only says that it has woken is not let off by the time alone.

**Cost.** A store that wakes with less power than it had is counted on in full if nothing asks for more in that minute. That is the same as a store that loses power without saying so.

**Tests.** `TestAnIdleSitesStoreIsCountedOnAgainAfterStandby`, `TestAStoreThatOnlySaysThatItHasWokenIsNeverCountedOn`.
