# A reservation from before an upgrade had used nothing

**Found by** a developer (a model), by reading [the fix that records what a gang has used](a-replaced-pods-watts-were-spent-twice.md).

**Cause.** Format 5 stores no such figure, and it was first worked out when the gang next changed. If that change was the end of a member, the member had never counted. After a cut, its replacement then stayed at its floor.

**Fix.** The move to format 6 works the figure out for every reservation.

**Cost.** None.

**Test.** `TestAMemberOfAGangThatRanBeforeAnUpgradeIsReplacedAfterACut`.
