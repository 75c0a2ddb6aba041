# One mistyped Job stopped every admission

An independent tester (a model) asked for `nvidia.com/gpu: 80Gi`. No workload was passed any more, and each was told that the controllers did not answer.

**Cause.** The size became 0 in 32 bits, and one wrong claim had the whole call refused.

**Fix.** Sizes saturate, so such a workload is told that it is too large. A wrong claim gets the verdict `INVALID` with its reason, and the rest are judged. A workload that the check cannot decode is named in its log, and stops no other.

**Tests.** `TestAMistypedSizeIsClaimedAsTooLarge`, `TestAWorkloadThatCannotBeReadStopsNoOther` and `TestAWrongClaimFailsAlone`. The last took over six cases of `TestAWrongRequestToReserveIsRefused`, with their reasons.
