# Stopping the service took `--no-requeue` from a job

An independent tester (a model) sent the service SIGTERM while it requeued. One job kept `Requeue=1`, and a later cut stopped it.

**Cause.** The setting was put back with the context that the signal had cancelled, and nothing recorded the change.

**Fix.** A file records it first. The setting is put back whatever the signal, and any process tries again each second until that works, even while the controllers are down. Until then the job is not offered for a cut. The same search found that a `slurmctld` which did not answer was taken to have forgotten a moved job, which then lost its own list of excluded nodes.

**What failed.** With the fix the tester's script got further than before, and tripped over the pipes of cancelled jobs, which a service that stopped before its next listing left behind. It now removes those as it stops.

**Cost.** Such a requeue takes one synced write.

**Tests.** `TestAJobGetsItsNoRequeueBackFromTheNextProcess`, `TestAServiceThatIsStoppedGivesNoRequeueBackFirst` and `TestSlurmsJobsOfSeveralPartsKeepNoRequeue`.
