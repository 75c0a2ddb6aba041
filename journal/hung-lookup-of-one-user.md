# One user's hung lookup went round the site for ever

**Found by** a model that read the source, and reproduced with a stand-in for the user database.

**How it showed.** If the database never answered about one user, each node reported itself unfit after 30 s. The job was queued again at no cost and the node was set aside, without end, so other users lost the nodes too.

**Cause.** The runner put every silence of the database down to the node.

**Fix.** After 30 s it asks about a made-up name. If that is answered, it gives the user's lookup another 30 s and asks about a made-up name again. Only then is the fault the job's, which fails and says why. A database that is down for all is still the node's fault, so jobs wait that out.

A limit on a job's unfit attempts was rejected, because an outage of the database or a site of full disks would then fail the whole queue.

**Cost.** A node whose database is down takes 3 s longer to say so. An account that takes over 30 s to look up fails its jobs.

**Test.** `TestALookupThatHangsForOneUserIsNotTheNodesFault`.
