# A project's own spare cost a borrower its job

An independent tester (a model) had a project with a guarantee of 16 run 8 and keep a spare. Its second job preempted a borrower. The spare then no longer fitted the guarantee, and the borrower started again on it.

**Cause.** The spare was closed to the very job whose start would end it.

**Fix.** A job may take the spares that its start would leave no room for, in the guarantee or the quota, and their watts.

**Cost.** That alone made a loop, which the search found: the job was preempted, and the spare came back and took the preemptor's watts. So no new spare is sought while a job waits for its victims under a cap that binds.

**Test.** `TestAJobTakesTheSpareThatItsStartWouldEnd`, and seed 4914 of `TestTheQueueSettlesWhereItOnceLooped`.
