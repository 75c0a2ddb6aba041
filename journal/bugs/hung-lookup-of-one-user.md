# One user's hung lookup went round the site for ever

**Found by** a model that read the source, and reproduced with a stand-in for the user database.

**How it showed.** If the database never answered about one user, each node reported itself unfit after 30 s. The job was queued again at no cost and the node was set aside, without end, so other users lost the nodes too.

**Cause.** The runner put every silence of the database down to the node.

**Fix.** After 30 s it asks about a made-up name. If that is answered, it gives the user's lookup another 30 s and asks about a made-up name again. Only then is the fault the job's, which fails and says why. A database that is down for all is still the node's fault, so jobs wait that out.

A limit on a job's unfit attempts was rejected, because an outage of the database or a site of full disks would then fail the whole queue.

**Cost.** A node whose database is down takes 3 s longer to say so. An account that takes over 30 s to look up fails its jobs.

**The first fix failed sound jobs.** An independent tester (a model) made one node's database of groups hang for everybody. The made-up name was asked of the accounts alone, so each job was blamed. The probe now asks for groups too, and a job is blamed only under `job_user: "@submitter"`, since otherwise the lookup is not one user's. The first fix had also changed a case of `TestANodesOwnFaultIsNotTheJobs`, which is back as it was, beside a new one for a shared account. No test in the repository makes the real database of groups hang.

**Test.** `TestALookupThatHangsForOneUserIsNotTheNodesFault`.
