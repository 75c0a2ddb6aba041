# An adopted job's end took its date from another note

**Found by** an independent tester (a model), on real processes. Both forms came with [keeping notes through an outage](ended-job-billed-through-an-outage.md), and need a restart of the agent.

| how it showed | cause | fix |
|---|---|---|
| A job of 5 s ran again under its name 20 s later, and the first run was billed 30 s. | A gang's end was the latest of its notes. | It is the end of the first run of parts that overlap. |
| A job of 26 s whose last note was deleted was listed as 5 s, with no gap. | The note of a part that had ended early was kept, and dated the whole. | A note goes once its gang is seen to have outlived it. |

It costs nothing.

**Tests.** `TestAnEndIsNotDatedByALaterRunOfItsGang` and `TestANoteThatItsGangHasOutlivedDatesNoEnd`. Each fails with its rule taken out.
