# A search by label omitted older jobs in silence

**Found by** an independent tester (a model). After 55,000 later jobs, `splay jobs --label sweep=lr --state failed` listed nothing, though the failed job was on record.

**Cause.** A trimmed record has no labels, and was taken for one that does not match.

**Fix.** The answer has `labels_forgotten` if the search passed over such a job, and the command says so. Keeping the labels of 200,000 more jobs would have no bound on its size.

**Cost.** None.

**Test.** `TestASearchByLabelSaysThatLabelsAreForgotten`.
