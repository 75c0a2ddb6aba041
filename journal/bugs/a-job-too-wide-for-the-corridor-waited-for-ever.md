# A job that was too wide for the corridor waited for ever

**Found by** a developer (a model), as a remainder of [an earlier fix](jobs-started-on-loans-that-no-corridor-could-make.md). The job neither ran nor was refused, and the simulator's verdict excused that.

**Cause.** Only the leader knew the corridor's width, and only the state refuses a job.

**Fix.** On an empty site the width depends only on the operator's limits, so the state now works it out by the same formula. Such a job is refused as it is submitted. One that was queued before the site was sealed fails after the usual day of grace. The verdict now accepts that refusal, and calls the wait a breach unless the cap has been lowered.

**A second fault.** The first fix added up the feeders' widths, as if any job could be split at will. An independent tester (a model) showed a job of 8 that waited for ever where one of 14 ran. The widths now make a supply like any other, into which the job is packed in its shape, on the nodes that it could use. `TestAJobThatNoOneFeedersCorridorCarriesIsRefused` shows that.

**A third fault.** The same tester showed a sound job refused for ten minutes, after a giant that had been cancelled at once had sealed the site. Under such a seal a job is now queued, unless it would seal even a full site. `TestAPassingSealRefusesNoJobThatCouldRunWithoutIt` shows that.

The refusal for a shape at first lacked its "not", which another tester (a model) saw. `TestAJobThatOnlyItsShapeKeepsOutOfACorridorIsToldSo` reads it.

**Cost.** A submission to a sealed site packs the job once more. A job of several segments, or one that takes more nodes than it lists, is packed as if it could go anywhere, so it is never refused wrongly.

**Test.** `TestAJobWhoseLoansNeverFitTheCorridorIsRefusedAndAnyOtherStarts`, which is simulated.
