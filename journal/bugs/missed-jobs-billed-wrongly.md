# Adopted jobs that were missed in an outage were billed wrongly

An independent tester (a model) found four faults in [the fix that lists such jobs](adopted-job-in-an-outage-never-listed.md).

| how it showed | cause | fix | test |
|---|---|---|---|
| A missed job and its forerunner were billed the same time on one accelerator. | The forerunner ended when its agent came back. | Its end is dated by its note. An agent that has not been looking holds its ends back until it has read the notes, or for a second. | `TestAJobThatEndedWithNoAgentEndsWhenItsNoteSays` |
| An upgraded agent billed old jobs again. | The new epilog keeps notes that an old agent never removes, and a trimmed record no longer names its nodes. | A trimmed record counts by its dates. An agent that finds no `missed.json` drops the notes that ended over ten minutes ago, since their records may be gone. | `TestAnOldNoteDoesNotBillATrimmedJobAgain`, `TestAnUpgradedAgentDoesNotOfferTheNotesThatTheLastLeft` |
| A job was billed by its last accelerators alone. | Only the last look at it was kept. | Each set of accelerators is followed from when it came until it went, and the state joins the parts into one job. | `TestMissedWorkIsBilledWhatItHeld`, `TestMissedPartsOfAGangOnOneNodeAreOneJob` |
| A job that came and went while the agent was frozen was never listed. | Ended notes counted only at an agent's start. | They count after any pause of over a second. | `TestTheNotesSayWhatRanWhileTheAgentWasFrozen` |

Two more of the kind showed in the source. Two notes of one gang with the same date were taken for one. A note that a newer one had hidden was billed from its own date when it came to light again, and so over the other's time.

Dropping every note at an upgrade was rejected, since it loses the jobs that run while the agent is replaced.

**Cost.** After a restart or a pause, an end is reported about 0.1 s later. A part of a gang that leaves before the rest is adopted has a record of its own. Work that grows in an outage and is adopted afterwards still has all its accelerators counted from its start, as time that was not measured.
