# A slow set-up was ended as hung

**Found by** two independent testers (models), on real processes.

A second attempt whose prolog took 400 s was ended before its command began. One that took over five minutes to load its checkpoint was ended too, as each retry would have been.

**Cause.** The agent followed a task's lull while it still waited for splay. And a later set-up was given only three times the first, which had no checkpoint to load.

**Fix.** The lull begins with the command, so a prolog's test of the accelerators is not the job's work either. No set-up is ended. One that passes the old bound is called possibly hung, and raises the alert.

**Cost.** A hang in a later set-up needs a person, as one in the first did. The known issue is wider for that.

**Test.** `TestAPrologIsNeitherWorkNorSetUp` and `TestALaterSetUpThatTakesFarLongerIsPointedOutAndNotEnded`.
