# A curtailment that was over slowed every later restart

An independent tester (a model) found this on real processes. A giant crashed on a rising sealed site, 40 s after a curtailment of 2 s that had bound nothing. It started again after 3 to 55 s in 8 runs, and after 0.9 s without the curtailment.

**Cause.** The state keeps the latest 1,000 curtailments that are over, and four places took a list that was not empty for a curtailed site.

| place | what it did for ever after |
|---|---|
| The leader's list of giants that keep their place in the corridor | It stayed empty. |
| The patience with a job that cannot start | It was an outage's 14 days, where the manual says 3. |
| A task's first claim | It waited for a turn of the state's loop, once for each rank of a giant. |
| A round of admission | It asked for a plan that had nothing in it. |

**Fix.** `State.Curtailed` answers the question, and the last three ask it. The first needs less, since an order may be given a year ahead: giants lose their place only from one window before a ramp down until the curtailment's end.

A curtailment that is still to come goes on counting as an outage. It can hold a job back from the day that it is ordered, and failing that job after 3 days would end more jobs than before.

**Cost.** A giant that does not restart burns ballast for up to 45 s on such sites, as on all others.

**Tests.** `TestACurtailmentThatIsOverSlowsNoRestart` and `TestACurtailmentThatIsOverIsNoOutage`.
