# One user's large jobs erased everybody's records

**Found by** an independent tester (a model). Bob cancelled 1,200 jobs with 60 kB of environment each. Alice's job, which had just ended, lost its command and nodes, and `splay logs` refused it.

**Cause.** The finished jobs' records were bounded at 64 MiB, which the manual did not say, and the oldest of any user went first.

**Fix.** From format 4 the bound is 256 MiB, which is about 5 kB for each of the 50,000. A record within that share is never trimmed early. Beyond the bound, the user whose larger records take the most loses the text of the largest. That job keeps its nodes, so its output can still be read. `splay logs --node` now works for any trimmed job.

Keeping all 50,000 whole at 64 KiB each would add 3.2 GB to every snapshot, which is past what one may hold. Refusing large jobs once the records are full would refuse them for good on a site that runs no others, since records leave only as other jobs end. Taking the largest record of any user was simpler, but let bob erase a job of alice's by making his a little smaller.

**Cost.** A controller's state can be 192 MiB larger.

**Test.** `TestOneUsersLargeJobsEraseNoOtherRecord`.
