# A teammate's quota kept a guarantee from being reclaimed

An independent tester (a model) had a job of 8 wait within its guarantee while another team borrowed 24. A teammate had a job of the same size that waited for his own quota.

**Cause.** The search for a job that fits the guarantee tried only the first of each size.

**Fix.** If that job is held back, the search goes through the users whose jobs compete, each with an index by size.

**Cost.** One more tree for each queued job of a project with a guarantee.

**Test.** `TestATeammatesQuotaKeepsNoJobFromItsGuarantee`.
