# The service on Slurm's backup host released reservations, and doubled time limits

**Found by** an independent tester (a model), who ran a second `slurm-hold`, as the manual asks of a site with a backup.

With a prolog of a few seconds, jobs of 16 and 8 accelerators both passed the gate under power for 17, in 6 rounds of 6. And after 3 minutes at the floor a limit of 2 minutes was 8, which is faster than the clock.

**Cause.** Both services speak as one scheduler. The idle one listed Slurm's jobs every 10 s and asked the controllers every second, so it released each new reservation as that of a job which did not exist. Each also kept its own account of lost time, and counted only its own raises.

**Fix.** Only a listing that is newer than the controllers' answer can show that a gang is over, and a reservation in the answer brings the next listing forward. Every raise of a limit pays what is owed, whoever made it. That alone still gave one minute too many, when the second service first saw a limit that had been raised already. So the first minute waits for the second listing, unless the job has under a minute left.

**Not chosen.** To run only the service beside the `slurmctld` in charge would need an election that follows Slurm's failover. To keep the account in a job's `AdminComment` would take a field that sites use.

**What it costs.** A job's first extra minute comes 10 s later. An operator's own raise of a limit pays for up to a minute of the job's time at the floor.

**Tests.** `TestABackupReleasesNoReservationOfAJobThatItHasYetToList`, `TestTwoServicesGiveAJobItsTimeBackOnce`.
