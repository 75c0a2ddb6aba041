# Bugs by package

`go run ./tools/bugindex` writes this page. Each account is listed under every package that has a test which it names.

## client

- [A new CA file orphaned a sign-in](a-new-ca-file-orphaned-a-sign-in.md)
- [A second login outlived the logout](a-second-login-outlived-the-logout.md)
- [An interrupted wait blamed the controllers](an-interrupted-wait-blamed-the-controllers.md)
- [In an upgrade, an old controller confirmed a request and dropped its meaning](an-old-controller-dropped-a-requests-meaning.md)
- [An old controller skipped a confirmation's list of machines](an-old-controller-skipped-the-list-of-machines.md)
- [Backups that lacked their end, or their history](backups-that-lacked-their-end-or-history.md)
- [A token that was cut short ended a client, and a marked `ca.pem` was refused](credentials-as-people-save-them.md)
- [Late reports, holds, resets, revisions and releases undid later changes](late-calls-undid-later-ones.md)
- [A stale backup took the oldest state](stale-backup.md)
- [The clients misjudged their own waits and repeats](the-clients-misjudged-their-own-repeats.md)
- [Three wrong errors of images and secrets](three-wrong-errors-of-images-and-secrets.md)
- [`wait` stuck to controllers that could not answer](wait-sticks.md)

## internal/base/auth

- [A `cluster.key` with one wrong character was taken for a sound one](a-damaged-key-file-was-taken.md)
- [The CA could vouch for any website](ca-could-vouch-for-any-website.md)
- [Two credentials outlived their cluster](credentials-across-foundings.md)
- [After `splay key drop`, curl refused a controller that lacked the new key file](curl-refused-a-controller-after-key-drop.md)

## internal/base/durable

- [Some of a node's records did not outlast a power cut](node-records-not-synced.md)
- [A node with a full disk lost what it had to remember](records-lost-to-a-full-disk.md)

## internal/base/session

- [A revoked session took input](a-revoked-session-took-input.md)
- [Sessions, sign-ins and the late signal, under a tester](sessions-and-sign-ins-under-a-tester.md)

## internal/base/yamlfile

- [A job file lost words that begin with `!` or `&`](yaml-dropped-words.md)

## internal/cli

- [A rotation that was given up blocked restores, and left a token "valid"](a-given-up-rotation-left-false-answers.md)
- [`splay release` with an unset variable seemed to succeed](a-release-with-no-job.md)
- [An empty list lost a report of a lost source](an-empty-list-lost-a-report.md)
- [An update took an array's first job in silence](an-update-took-an-arrays-first-job-in-silence.md)
- [Cancelling the newest jobs first started older ones](cancelling-newest-first-started-older-jobs.md)
- [Commands that read standard input ignored Ctrl-C](deaf-to-interrupt.md)
- [The exit code said that nothing had changed](exit-says-nothing-changed.md)
- [Flags that were empty, repeated or spaced were misread](flags-that-were-misread.md)
- [A second `init` replaced the operator's token](init-overwrites-token.md)
- [A restore gave a controller the id of an allocator](restore-took-an-allocators-id.md)
- [A closed or stalled log stopped the guard](stalled-log.md)
- [`--ttl 0s` made a token that never expires](ttl-of-zero.md)

## internal/cli/analyze

- [An earlier copy of a log counted as a second node](a-copy-of-a-log-counted-twice.md)
- [`analyze` missed locks in logs that were not tidy](analyze-missed-locks.md)
- [`splay analyze` gave wrong answers on DCGM's logs](analyze-reads-dcgm.md)
- [`splay analyze` counted a node once for each file of its log](analyze-rotated-logs.md)
- [`plan` and `analyze` chose one of two readings of a log](logs-that-allow-two-readings.md)

## internal/cli/fit

- [`plan` and `analyze` chose one of two readings of a log](logs-that-allow-two-readings.md)

## internal/cli/remote

- [A backup failed for one controller's bad page, beside two sound controllers](a-backup-stayed-with-a-damaged-controller.md)
- [A cut did not say that it waited for the store](a-cut-did-not-say-that-it-waited-for-the-store.md)
- [A job file's log kept its dollar](a-job-files-log-kept-its-dollar.md)
- [A pasted secret was cut, and was said to be set](a-pasted-secret-was-cut.md)
- [A job file's `dir: ~/work` named a folder called `~`](a-tilde-in-a-job-file.md)
- [A submission with a time of day could not be repeated](a-time-of-day-could-not-be-repeated.md)
- [A job with an empty `after:` ran at once](an-empty-after-ran-at-once.md)
- [Backups that lacked their end, or their history](backups-that-lacked-their-end-or-history.md)
- [Cancelling jobs started some of them](cancelling-started-jobs.md)
- [Two figures that were not measured were shown as numbers](figures-that-were-not-measured.md)
- [`logs -f` never left a dead node](follow-past-a-dead-node.md)
- [Job files were misread in silence](job-files-misread.md)
- [`splay logs` without `-f` never returned](logs-that-never-end.md)
- [A success under Open MPI logged an error](open-mpi-success-logged-an-error.md)
- [A curtailment was stored for the wrong time](order-stored-for-the-wrong-time.md)
- [`trust-disk` said that a controller went on, which had refused](refused-trust-was-reported-as-given.md)
- [`logs` did not say that its answer was stale](stale-logs.md)
- [The status and the alerts hid a swing](status-hid-the-swing.md)
- [The advice for a batch script was wrong](the-advice-for-a-batch-script-was-wrong.md)

## internal/cli/smilog

- [`analyze` missed locks in logs that were not tidy](analyze-missed-locks.md)
- [`splay analyze` gave wrong answers on DCGM's logs](analyze-reads-dcgm.md)
- [`splay analyze` misread files that hold several nodes](analyze-took-nodes-for-one.md)
- [`splay analyze` trusted any column that looked like a host](analyze-trusted-the-host-column.md)
- [Three kinds of log were silently misread](logs-that-were-silently-misread.md)
- [A log with many rows cut short was not refused](rows-that-were-cut-short-passed.md)

## internal/cluster/admit

- [A change of a quota or a guarantee stopped the leader for seconds](a-change-of-quota-stopped-the-leader.md)
- [A job left waiting on an idle site](a-job-left-waiting-on-an-idle-site.md)
- [Later jobs passed one that a curtailment had held](a-job-passed-its-like-beside-a-curtailment.md)
- [A job started between the pages of a cancellation, and others lost their turn](a-job-started-between-a-cancellations-pages.md)
- [A large cancellation gave away the room that was kept for another job](a-large-cancellation-gave-away-kept-room.md)
- [A long fault of every epilog failed jobs](a-long-fault-of-the-epilog-failed-jobs.md)
- [A node with no route to the registry failed sound jobs for good](a-node-that-could-not-pull-failed-sound-jobs.md)
- [A node that could pull no image swallowed the queue](a-node-that-could-pull-nothing-swallowed-the-queue.md)
- [A passing fault of the epilog failed most of the queue](a-passing-fault-of-the-epilog-failed-the-queue.md)
- [A passing fault of the prolog held the queue](a-passing-fault-of-the-prolog-held-the-queue.md)
- [A curtailment that was over slowed every later restart](a-past-curtailment-slowed-every-restart.md)
- [A prolog that returns at once stopped backfill](a-quick-prolog-stopped-backfill.md)
- [A quota was kept for a job that could not use it](a-quota-was-kept-for-a-job-that-could-not-use-it.md)
- [A second bad node stalled its user's whole queue](a-second-bad-node-stalled-its-user.md)
- [Ballast held the place of a job that could not start, and then went out at once](ballast-for-a-waiting-job.md)
- [Cancelling the newest jobs first started older ones](cancelling-newest-first-started-older-jobs.md)
- [A job that preempted took room before one of a higher priority](claim-passed-a-higher-priority.md)
- [Each restore cost every controller 30 MiB for good](each-restore-cost-memory-for-good.md)
- [One user's failed epilogs set every node aside](failed-epilogs-set-every-node-aside.md)
- [Jobs that failed every prolog held back their user's sound one](failing-prologs-held-back-a-sound-job.md)
- [A guarantee waited behind another project's watts](guarantee-waits-behind-anothers-watts.md)
- [Cards that failed at their floors stopped the queue](idle-failed-cards-stopped-the-queue.md)
- [A job went back to the node that could not pull](job-went-back-to-the-node-that-could-not-pull.md)
- [Jobs started beside a silent node's peak that nothing covered](jobs-started-beside-uncovered-peaks.md)
- [Jobs that only just fit](jobs-that-only-just-fit.md)
- [Jobs waited, or were refused, beside idle nodes](jobs-waited-beside-idle-nodes.md)
- [A job with only processors was stopped for a stranger, and not for a guarantee](jobs-with-only-processors-and-guarantees.md)
- [Large commands that came together shared one turn](large-commands-shared-one-turn.md)
- [A later claim started in the room of an earlier one](later-claim-took-an-earlier-ones-room.md)
- [Held jobs with long lists of nodes stalled the leader each minute](long-node-lists-stalled-the-leader.md)
- [`--mem` reserved nothing for ten seconds after an upgrade from 064e19d](memory-unreserved-just-after-an-upgrade.md)
- [A job that no longer fitted could wait for ever](misfits-wait-for-ever.md)
- [A new leader started a victim again in the urgent job's room](new-leader-restarted-a-victim.md)
- [The oldest job passed higher priorities too soon](oldest-counted-earlier-starts.md)
- [One user's dependencies stalled everybody](one-users-dependencies-stalled-everybody.md)
- [An order to stop decided a job's fate](outcome-from-reports.md)
- [A project's own spare cost a borrower its job](own-spare-costs-a-borrower-its-job.md)
- [A preemption's room went to a later job](preemption-whose-room-goes-to-a-later-job.md)
- [A new leader gives a preemptor's room away behind a blocked job](preemptor-behind-a-blocked-job.md)
- [A restart moved a rank off a node that the new leader had yet to hear](restart-moved-a-rank-off-an-unheard-node.md)
- [A restart moved sound ranks to another model](restart-moves-sound-ranks-to-another-model.md)
- [A restore believed what the backup said of its nodes](restore-unheard-nodes.md)
- [A job that ended in an outage was said to have run until the end of it](running-time-counted-an-outage.md)
- [A short job failed unrun on a node that could not reach the API](short-job-died-on-node-without-api.md)
- [A gang had a spare that its restart would not take](spare-that-a-restart-would-not-take.md)
- [Spares passed the quota, and holds went unnamed](spares-passed-the-quota-and-holds-went-unnamed.md)
- [Jobs were admitted on watts that failed cards held](start-beside-failed-cards.md)
- [A preemptible sweep starved an earlier job under a common limit](sweep-starves-a-job-of-the-other-kind.md)
- [A teammate's quota kept a guarantee from being reclaimed](teammates-quota-blocks-a-reclaim.md)
- [The queue ignored the time of prologs and epilogs](the-queue-ignored-scripts.md)
- [Three jobs preempted each other for ever](three-jobs-preempt-in-a-loop.md)
- [Two users whose jobs failed every script had every node set aside](two-users-set-every-node-aside.md)
- [An update cost the oldest job its turn](update-costs-the-oldest-job-its-turn.md)
- [An urgent job preempted for ever beside a silent node](urgent-job-preempts-for-ever-beside-a-silent-node.md)
- [A preempted gang lost its place to a later job](victim-lost-its-place.md)
- [Admission judged a job's watts by the site's mean accelerator](watts-judged-by-the-mean.md)

## internal/cluster/consensus

- [A disk at a new address restored no majority](carried-disk.md)
- [Routine changes of membership left no majority that could write](changes-that-left-no-writer.md)
- [A death during a move left only a restore](death-during-a-move.md)
- [A readmission took a vote away that the cluster then needed](death-during-a-readmission.md)
- [Disks that stalled together cost an election each time](disks-that-stalled-together-cost-elections.md)
- [Jobs that ended during a failed hand-over were billed nothing](failed-hand-over-lost-bills.md)
- [A full disk stopped reads, an election and a restore](full-disk-stopped-a-controller.md)
- [What was left of the old cluster kept the restored one down](leftovers-of-a-restore.md)
- [The holder of a lost history deposed leaders for ever](lost-history-deposed-leaders.md)
- [A lost history split the replicas, or stopped the majority](lost-history-met-the-new.md)
- [A snapshot overwrote the last copy of a lost history](lost-history-was-overwritten.md)
- [The holders of a lost membership stopped a majority that had no leader](lost-membership-stopped-a-majority.md)
- [A moved controller had a twin, and anybody could say where a controller was](moved-controller-had-a-twin.md)
- [Of three controllers, one dead and one restarted stop the site](one-dead-and-one-restarted.md)
- [Only the readmitted controller knew of its readmission](readmission-known-to-one.md)
- [Former members ran as a second cluster, and lost jobs went unreported](second-clusters-and-lost-history.md)
- [`trust-disk` succeeded and elected nobody](trust-elected-nobody.md)
- [Two carried disks never met](two-carried-disks.md)
- [A sound controller took itself for a second cluster](witness-retired-a-sound-disk.md)

## internal/cluster/controller

- [A gang that was called off waited for its dead node](a-called-off-gang-waited.md)
- [A cut and a short freeze ran two attempts at once](a-cut-and-a-short-freeze-ran-two-attempts.md)
- [A gang on dead nodes was never called off](a-gang-on-dead-nodes-was-never-called-off.md)
- [A large site's leader stood still](a-large-sites-leader-stood-still.md)
- [A new leader gave up a sound job](a-new-leader-gave-up-a-sound-job.md)
- [A new leader said that no accelerator was in service](a-new-leader-said-that-no-node-was-up.md)
- [A new seat went unlogged, and a stopped controller waited for an election](a-new-seat-went-unlogged.md)
- [A saving task was killed though its witnesses heard it](a-saving-task-was-killed-though-its-witnesses-heard-it.md)
- [An adopted job whose members turned over was billed too little](adopted-turnover-lost-energy.md)
- [Alerts missed a hang, and forgot at each election](alerts-missed-hangs-and-forgot-at-elections.md)
- [A gang's bill fell after a change of leader](bill-short-after-a-new-leader.md)
- [Routine changes of membership left no majority that could write](changes-that-left-no-writer.md)
- [Dead witnesses were said to vouch](dead-witnesses-were-said-to-vouch.md)
- [A leader whose pings failed kept the lead](deaf-leader-kept-the-lead.md)
- [The status counted a down node's accelerators as free](down-nodes-counted-free.md)
- [A drain that overtook a batch of starts reordered the queue](drain-reordered-the-queue.md)
- [Each new leader began the wait for a dead node's task again](each-new-leader-began-the-wait-again.md)
- [A short job could be billed nothing](end-through-a-lagging-server.md)
- [A running job's energy fell at a change of leader](energy-fell-at-an-election.md)
- [A moved controller opened a node that its old machine was powering off](fence-of-a-moved-controller.md)
- [Nodes that were fenced stopped all further fencing](fenced-nodes-stopped-fencing.md)
- [Healthy nodes were fenced](fencing-healthy-nodes.md)
- [Former members that nobody reached took jobs (narrowed)](former-members-took-jobs.md)
- [A report that lay in a paused controller was dated at the wake-up](held-report-dated-late.md)
- [A gang's draw was its first node's, multiplied](job-draw-from-first-node.md)
- [Large commands that came together shared one turn](large-commands-shared-one-turn.md)
- [A late plain call cancelled later jobs, or removed a controller that had been added again](late-plain-calls.md)
- [A time limit ran before its command began](limit-counted-before-the-start.md)
- [An old reading brought a source back](old-reading-brought-a-source-back.md)
- [One rack's change divided every limit](one-racks-change-divided-every-limit.md)
- [An order to stop decided a job's fate](outcome-from-reports.md)
- [An urgent sweep's preemptions swung the site by 5 to 8 U](preemption-swung-the-site.md)
- [A change of membership was refused and made all the same](refused-removal-was-made.md)
- [Running time was wrong across a reboot, a loss or a late start](running-time-across-a-reboot.md)
- [During an upgrade, running time counts until the end is heard](running-time-during-an-upgrade.md)
- [A short gang failed beside a node that could not reach the API](short-gang-fails-beside-node-without-api.md)
- [A short job failed unrun on a node that could not reach the API](short-job-died-on-node-without-api.md)
- [A short restart refused jobs, and a long one refused a repeat](short-restart-refused-jobs.md)
- [A silent node's failed cards were charged to nobody](silent-nodes-failed-cards.md)
- [A slow enrolment was recorded as a silence](slow-enrolment-was-a-silence.md)
- [A stale backup took the oldest state](stale-backup.md)
- [A restart from a snapshot gave jobs more time](time-limit-after-a-snapshot.md)
- [Two attempts at once under `--requeue-after`](timeouts-that-are-not-kept.md)
- [A feeder whose telemetry was late was throttled to its floor](unheard-feeder-was-floored.md)
- [Witnesses that came back, changed their keys or got no orders](witnesses-that-came-back-or-changed.md)

## internal/cluster/genesis

- [Two credentials outlived their cluster](credentials-across-foundings.md)
- [A job's page contradicted itself, and `splay up` backdated its jobs](job-page-told-untruths.md)

## internal/cluster/hang

- [A stuck job hid another's hang](a-stuck-job-hid-anothers-hang.md)
- [An election forgot a stall of the site](an-election-forgot-a-stall-of-the-site.md)
- [Lighter work hid another job's hang](lighter-work-hid-anothers-hang.md)

## internal/cluster/reserve

- [After a cut, a pod that replaced another stayed at its floor](a-replaced-pod-crawled-after-a-cut.md)
- [After a cut, a replaced pod's watts were spent twice](a-replaced-pods-watts-were-spent-twice.md)
- [A second gang was shed as the first one exited](a-second-gang-was-shed-as-the-first-exited.md)
- [A reservation from before an upgrade had used nothing](an-upgraded-reservation-had-used-nothing.md)
- [Five tests that had been eased or deleted](five-eased-tests.md)
- [Five faults that came with mends to jobs and to Kueue](five-faults-of-mends-to-jobs.md)
- [Four ways in which a Kueue workload never ran](four-kueue-workloads-that-never-ran.md)
- [Four more ways in which a Kueue workload never ran](four-more-kueue-workloads-that-never-ran.md)
- [What a hold cannot do without choosing a job's nodes](holds-that-cannot-choose.md)
- [A job started on loans that nobody could make](job-starts-on-loans-that-cannot-come.md)
- [A workload kept its quota while it waited for a curtailment](kueue-curtailed-workload-keeps-its-quota.md)
- [With no free accelerator, a workload passed every feeder, rack and curtailment](kueue-full-site-passes-shed-workload.md)
- [A workload was passed, and its pod landed where there were no watts](kueue-pod-landed-without-watts.md)
- [A pod that replaced another landed on a spent rack](kueue-replacement-lands-on-a-spent-rack.md)
- [Pods that were made after a default had risen counted too little](kueue-risen-default.md)
- [A running workload was evicted for one whose pod was pending](kueue-shed-running-for-pending.md)
- [A workload that was shed returned at once, without end](kueue-shed-workload-returned.md)
- [A workload was steered where its pods could not run](kueue-steered-where-no-pod-could-run.md)
- [A workload that fits only across feeders never starts](kueue-wide-workload-never-starts.md)
- [Kueue workloads stranded each other's pods](kueue-workloads-stranded-each-others-pods.md)
- [One job that could not be powered stopped Slurm's or Kueue's whole queue](one-job-stopped-another-schedulers-queue.md)
- [Slurm and Kueue were asked to shed too late, or never](schedulers-asked-to-shed-too-late.md)
- [After an election a second job was shed for the same cut](second-job-shed-after-an-election.md)
- [One feeder that could not lend stopped Kueue's workloads on the others](slow-feeder-stops-all-kueue.md)
- [A job that waited for tomorrow's curtailment kept its nodes idle](slurm-curtailed-job-idles-its-nodes.md)
- [Beside governed nodes, a job on nodes in the shadow never starts](slurm-jobs-in-the-shadow.md)
- [Slurm's jobs took the watts that a reclaim had freed](slurms-jobs-took-a-reclaims-watts.md)
- [Open: the next pods of two Jobs wait for each other](the-next-pods-of-two-jobs-wait-for-each-other.md)
- [Two faults of the mend for stranded pods](two-faults-of-the-mend-for-stranded-pods.md)
- [A wide workload of unequal pods was called too large](unequal-pods-were-called-too-large.md)

## internal/cluster/shed

- [A large site's leader stood still](a-large-sites-leader-stood-still.md)
- [A command that began late ran into a curtailment](a-late-command-ran-into-a-curtailment.md)
- [A restart forgot deaf cards on a full disk, or had a second job shed](a-restart-forgot-deaf-cards-or-shed-twice.md)
- [A restart of an agent shed another node's job](a-restart-shed-another-nodes-job.md)
- [Five faults that came with mends to jobs and to Kueue](five-faults-of-mends-to-jobs.md)
- [Grace periods were cut short for nothing](grace-periods-were-cut-short.md)
- [A job that was started inside its notice looped, or lost its save](job-started-inside-its-notice.md)

## internal/cluster/state

- [A cut on one feeder stopped every enrolment](a-cut-on-one-feeder-stopped-every-enrolment.md)
- [A sealed node that came down after a restore lost its jobs](a-descending-node-lost-its-jobs.md)
- [Reporting a source down lifted the orders of the racks beneath it](a-down-source-lifted-its-racks-orders.md)
- [A source that was down dropped its orders, or had a job stopped for nodes without power](a-down-source-needed-one-rule.md)
- [A flapping card held up every cut](a-flapping-card-held-up-every-cut.md)
- [A floor rose past a limit during a restore](a-floor-rose-during-a-restore.md)
- [A job that was too wide for the corridor waited for ever](a-job-too-wide-for-the-corridor-waited-for-ever.md)
- [A large site's leader stood still](a-large-sites-leader-stood-still.md)
- [A long name entered the log before it was refused](a-long-name-entered-the-log-before-it-was-refused.md)
- [A lowered source kept its overload](a-lowered-source-kept-its-overload.md)
- [A metered limit kept too little for its other load](a-metered-limit-kept-too-little.md)
- [A neighbour's passing doubt refused a new node for good](a-neighbours-doubt-refused-a-new-node.md)
- [A running job could not be signalled once its node had a prolog](a-new-prolog-refused-signals-for-good.md)
- [A new machine got the watts of one that a restore had forgotten](a-newcomer-got-the-watts-of-a-forgotten-machine.md)
- [A node that was set aside for one user left no event](a-node-aside-for-one-user-left-no-event.md)
- [Open: a stolen `enrol` token is a node, and an adopting node can bill anybody](a-nodes-word-is-taken.md)
- [A doubt that had passed refused a job for good](a-passed-doubt-refused-a-job.md)
- [A restore brought back a removed group](a-restore-brought-back-a-removed-group.md)
- [A node that was declared off by mistake billed its job twice](a-returned-node-billed-its-job-twice.md)
- [A second bad node stalled its user's whole queue](a-second-bad-node-stalled-its-user.md)
- [A second failed epilog was ignored](a-second-failed-epilog-was-ignored.md)
- [A source that was down still slowed jobs](a-source-that-was-down-still-slowed-jobs.md)
- [A step of the clock killed jobs for a later curtailment, and dated others in the future](a-step-of-the-clock-left-dates-behind.md)
- [A user released an operator's hold](a-user-released-an-operators-hold.md)
- [A withdrawal was taken for another token's](a-withdrawal-was-taken-for-anothers.md)
- [An adopted job that began and ended in an outage was never listed or billed](adopted-job-in-an-outage-never-listed.md)
- [Adopted jobs were billed for accelerators that they no longer had](adopted-jobs-were-billed-for-what-they-had-lost.md)
- [The start of an agent dropped its rack to the floors](an-agents-start-floored-its-rack.md)
- [In an upgrade, an old controller confirmed a request and dropped its meaning](an-old-controller-dropped-a-requests-meaning.md)
- [An operator's revision of an event ended another scope's order](an-operators-revision-ended-another-scopes-order.md)
- [A short break in the API ran a failed gang again](api-blip-reran-a-failed-gang.md)
- [Arrays passed a user's share of the queue](arrays-pass-the-share.md)
- [`cancel --state queued` stopped running jobs](cancel-queued-stops-running.md)
- [A confirmation of the caps left watts out](confirmation-left-watts-out.md)
- [Controllers divided a limit differently after one had restarted](controllers-divided-differently.md)
- [A cut stayed pending during a restore's hold](cut-pending-during-a-hold.md)
- [A cut was said to be in force with no room for failed cards](cut-with-no-room-for-failed-cards.md)
- [A report that was held up gave a gang's late ranks more time](delayed-report-gave-a-rank-time.md)
- [Controllers could disagree on a node for a feeder that had been emptied](emptied-feeder-split-the-controllers.md)
- [Ended sign-ins piled up](ended-sign-ins-piled-up.md)
- [One user's failed epilogs set every node aside](failed-epilogs-set-every-node-aside.md)
- [Two figures that were not measured were shown as numbers](figures-that-were-not-measured.md)
- [A floor rose past the cap beside cards that ignore their limits](floors-rose-beside-failed-cards.md)
- [During a restore a floor rose into the watts of a node that had not reported](floors-rose-into-unreported-peaks.md)
- [Floors that waited for ever](floors-that-waited-for-ever.md)
- [Forgotten jobs broke dependencies on arrays](forgotten-jobs-broke-dependencies.md)
- [Three gaps in the listing of nodes that a restore forgot](forgotten-node-three-gaps.md)
- [A gang blamed the node that waited for a pull](gang-blamed-the-node-that-waited-for-a-pull.md)
- [A gang failed when one rank left on its notice](gang-failed-at-its-notice.md)
- [A later order overruled a gang's own failure](gang-failure-overruled.md)
- [A gang's time limit was taken for a rank's failure](gang-limit-taken-for-failure.md)
- [Grace periods were cut short for nothing](grace-periods-were-cut-short.md)
- [A start that was held up after its claim counted as running time](held-start-counted-as-running.md)
- [Cards that failed at their floors stopped the queue](idle-failed-cards-stopped-the-queue.md)
- [A job that requeued itself was done](job-that-requeued-itself-was-done.md)
- [One user could free another's idempotency key](key-freed.md)
- [Pods that had ended or were stopping counted as other work](kueue-pods-that-stop.md)
- [One user's large jobs erased everybody's records](large-jobs-erased-others-records.md)
- [A late rank got its time back when the controllers restarted](late-rank-regains-time.md)
- [A job that a restore lost was said to have ended](lost-job-said-to-have-ended.md)
- [Adopted jobs that were missed in an outage were billed wrongly](missed-jobs-billed-wrongly.md)
- [An MPI job's outcome depended on which task was heard first](mpi-outcome-depended-on-the-order-of-reports.md)
- [A ninth signal pushed the first out](ninth-signal-dropped-the-first.md)
- [The pause before a restart jumped to five minutes once a job had a past](old-jobs-pause-jumped.md)
- [One rack's change divided every limit](one-racks-change-divided-every-limit.md)
- [One user had every node set aside](one-user-set-nodes-aside.md)
- [One user's dependencies stalled everybody](one-users-dependencies-stalled-everybody.md)
- [A cancelled OpenADR event was recorded as an order](openadr-cancellation-logged-as-an-order.md)
- [OpenADR's months and years ended at the wrong time](openadr-long-durations.md)
- [One facility's revision ended another's curtailment](openadr-revision-ends-anothers-order.md)
- [An operator's revision of an event left the old order standing](openadr-revision-left-the-old-order.md)
- [An order to stop decided a job's fate](outcome-from-reports.md)
- [A rack was shown as in force with no room for a listed machine](rack-in-force-with-no-room-for-a-listed-machine.md)
- [A repeated key was refused because the caller's umask differed](repeat-refused-for-its-umask.md)
- [A restore used names twice](restore-shared-names.md)
- [A restore stopped for every node that was newer than its backup](restore-stopped-for-a-newer-node.md)
- [Signals were swallowed after a restore](restore-swallowed-signals.md)
- [A restore believed what the backup said of its nodes](restore-unheard-nodes.md)
- [A node that was revoked before it checked in](revoked-before-checking-in.md)
- [Rights outlasted a change of the provider](rights-outlasted-a-change-of-the-provider.md)
- [The room ignored where jobs would go](room-on-mixed-sites.md)
- [A job that ended in an outage was said to have run until the end of it](running-time-counted-an-outage.md)
- [Sealed nodes descended for too long after a restore](sealed-nodes-descended-too-long-after-a-restore.md)
- [A signal during the prolog killed a job of one node](signal-in-a-prolog-killed-the-job.md)
- [Silent nodes left a listed machine no room](silent-nodes-left-a-listed-machine-no-room.md)
- [After a slow start, a gang's failure was taken for its time limit](slow-gangs-failure-taken-for-limit.md)
- [A small source held jobs back while it was down](small-source-that-is-down.md)
- [Jobs were admitted on watts that failed cards held](start-beside-failed-cards.md)
- [Tasks that neither started nor ended](tasks-that-never-start.md)
- [The status granted watts to a node that had no key](the-status-granted-watts-to-a-node-with-no-key.md)
- [The wrong end decided a job](the-wrong-end-decided-a-job.md)
- [Two accounts had one name](two-accounts-had-one-name.md)
- [The peak of a busy node that was unlimited was not counted](unlimit-of-a-busy-node-was-not-counted.md)
- [A node that has not reported after a restore may be at its peak](unreported-node-after-a-restore.md)
- [Peaks that the cap did not cover](unreserved-peaks.md)
- [`up` lost jobs, left them running, or did not start again](up-lost-jobs.md)
- [Admission judged a job's watts by the site's mean accelerator](watts-judged-by-the-mean.md)

## internal/cluster/vouch

- [A new leader gave up a sound job](a-new-leader-gave-up-a-sound-job.md)
- [A short outage killed a sound rank in its save](sound-rank-was-killed-in-its-save.md)

## internal/daemon/adopt

- [Adopted jobs ended too soon or never](adopted-jobs-end-wrongly.md)
- [Adopted jobs were billed for accelerators that they no longer had](adopted-jobs-were-billed-for-what-they-had-lost.md)
- [An adopted job's end took its date from another note](an-adopted-end-took-another-notes-date.md)
- [An adopted job that ended in an outage was billed until the controllers came back](ended-job-billed-through-an-outage.md)
- [A lost accelerator was taken to go on as it last was](lost-card-stays-as-it-was.md)
- [Adopted jobs that were missed in an outage were billed wrongly](missed-jobs-billed-wrongly.md)

## internal/daemon/agentd

- [A busy node enrolled with too low a floor](a-busy-node-enrolled-with-too-low-a-floor.md)
- [A new agent lent the watts of cards that were known to be deaf](a-new-agent-lent-deaf-cards-watts.md)
- [A restart forgot deaf cards on a full disk, or had a second job shed](a-restart-forgot-deaf-cards-or-shed-twice.md)
- [A restart forgot which cards ignore their limits](a-restart-forgot-deaf-cards.md)
- [A shell that was working was ended as idle, and was done](a-working-shell-was-ended-as-idle.md)
- [An adopted job was billed for another user's work](adopted-job-billed-for-another.md)
- [Memory was not reserved for minutes after an upgrade](an-upgrade-left-memory-unreserved.md)
- [A gang's bill fell after a change of leader](bill-short-after-a-new-leader.md)
- [A short job was billed next to nothing when its agent was killed](bills-across-an-agents-restart.md)
- [A copy of an agent shut its node out](copy-of-an-agent.md)
- [Two credentials outlived their cluster](credentials-across-foundings.md)
- [Floors that waited for ever](floors-that-waited-for-ever.md)
- [A full Btrfs disk held a job and stopped the agent](full-copy-on-write-disk.md)
- [A job was billed for the time before its command began](held-start-is-billed.md)
- [Cards that failed at their floors stopped the queue](idle-failed-cards-stopped-the-queue.md)
- [Cards that were known to be deaf let a cut in](known-deaf-cards-let-a-cut-in.md)
- [An outage of the name server cost nodes their leases](names-were-looked-up-badly.md)
- [Nodes that enrolled after a restore renewed their keys minutes late](nodes-renewed-late-after-a-restore.md)
- [An outage of the controllers was blamed on a node](outage-blamed-on-a-node.md)
- [A pause of the agent could count twice in a task's end time](pause-counted-twice-in-an-end.md)
- [Cards that had ignored their limits held their watts after a reset](reset-deaf-cards-held-their-watts.md)
- [A job that ended during a restore was billed nothing since the backup](restore-dropped-a-bill.md)
- [A restore overlooked a node that was newer than its backup](restore-forgot-a-node.md)
- [An accepted `sensor_noise` crashed the agent](sensor-noise-crash.md)
- [A node in the shadow put checkpoints off](shadow-put-off-checkpoints.md)
- [A stalled disk had a job billed past its end](stalled-disk-billed-past-the-end.md)
- [A node that could not contain jobs took them](uncontained-nodes-took-jobs.md)
- [Peaks that the cap did not cover](unreserved-peaks.md)
- [`splay up` lost its nodes at a restart](up-lost-its-nodes-at-a-restart.md)

## internal/daemon/api

- [A busy leader was called unreachable](a-busy-leader-was-called-unreachable.md)
- [A node that called a minority was removed](a-calling-node-was-removed.md)
- [A curtailment showed the draw before the store](a-curtailment-showed-the-draw-before-the-store.md)
- [A curtailment was accepted, and missed](a-curtailment-was-accepted-and-missed.md)
- [A cut did not say that it waited for the store](a-cut-did-not-say-that-it-waited-for-the-store.md)
- [One dead controller blocked the removal of a dead node](a-dead-controller-blocked-removals.md)
- [A declined login flooded the provider](a-declined-login-flooded-the-provider.md)
- [A follower forgot the silent nodes](a-follower-forgot-the-silent-nodes.md)
- [A fresh page of grants passed a rack's limit](a-fresh-page-of-grants-passed-a-rack.md)
- [A rotation that was given up blocked restores, and left a token "valid"](a-given-up-rotation-left-false-answers.md)
- [A group's project was not billed](a-groups-project-was-not-billed.md)
- [A job started between the pages of a cancellation, and others lost their turn](a-job-started-between-a-cancellations-pages.md)
- [A kept curtailment was never called met](a-kept-curtailment-was-never-called-met.md)
- [A rack that kept its curtailment was reported as over its limit](a-kept-curtailment-was-reported-as-exceeded.md)
- [A loop used up everybody's sign-ins](a-loop-used-up-everybodys-sign-ins.md)
- [A mass cancellation took quadratic time](a-mass-cancellation-took-quadratic-time.md)
- [A new leader said that no accelerator was in service](a-new-leader-said-that-no-node-was-up.md)
- [Open: a stolen `enrol` token is a node, and an adopting node can bill anybody](a-nodes-word-is-taken.md)
- [A private site named other people's work](a-private-site-named-other-peoples-work.md)
- [A refused removal could be called unknown](a-refused-removal-was-called-unknown.md)
- [A search by label omitted older jobs in silence](a-search-by-label-omitted-older-jobs.md)
- [A second change of a secret within a second had no event](a-second-change-of-a-secret-had-no-event.md)
- [A slow provider ended sign-ins](a-slow-provider-ended-sign-ins.md)
- [A submission with a time of day could not be repeated](a-time-of-day-could-not-be-repeated.md)
- [A wait gave a queued job the reason of its last attempt](a-wait-gave-an-old-reason.md)
- [A waiting job had no reason](a-waiting-job-had-no-reason.md)
- [An adopted job's running time began again when a member joined](adopted-running-time-restarted.md)
- [An operator's revision of an event ended another scope's order](an-operators-revision-ended-another-scopes-order.md)
- [An outage ended a signed-in wait](an-outage-ended-a-signed-in-wait.md)
- [An unverified address signed in](an-unverified-address-signed-in.md)
- [A node that kept calling was removed as powered off](calling-node-removed.md)
- [Cancelling jobs started some of them](cancelling-started-jobs.md)
- [A command began after its job had been told to stop](command-after-its-stop.md)
- [A flood of connections used up a controller's descriptors](connection-flood.md)
- [A curtailment of a feeder turned a new node away for good](curtailed-feeder-turned-a-node-away.md)
- [The status counted a down node's accelerators as free](down-nodes-counted-free.md)
- [A running job's energy fell at a change of leader](energy-fell-at-an-election.md)
- [An enrolment was called refused after it was made](enrolment-refused-after-it-was-made.md)
- [A job's and the site's figures misled](figures-that-misled.md)
- [Three gaps in the listing of nodes that a restore forgot](forgotten-node-three-gaps.md)
- [Former members ran as a second cluster](former-members-ran-as-a-second-cluster.md)
- [Former members that nobody reached took jobs (narrowed)](former-members-took-jobs.md)
- [A start that was held up after its claim counted as running time](held-start-counted-as-running.md)
- [Two users could share a private id](ids-that-collide.md)
- [One mistyped Job stopped every admission](kueue-one-typo-stopped-all.md)
- [Large commands that came together shared one turn](large-commands-shared-one-turn.md)
- [A revoked token could run `trust-disk` after a power cut](last-revocation-was-not-known.md)
- [Late reports, holds, resets, revisions and releases undid later changes](late-calls-undid-later-ones.md)
- [A late plain call cancelled later jobs, or removed a controller that had been added again](late-plain-calls.md)
- [A gang's late rank ran past the time limit](late-rank-outlived-limit.md)
- [A late rank got its time back when the controllers restarted](late-rank-regains-time.md)
- [Listing jobs held up every change](listing-jobs-stalled-changes.md)
- [Long submissions cost elections](long-submissions-cost-elections.md)
- [A rotation that was given up lost secrets, which were still listed as set](lost-secrets-were-listed-as-set.md)
- [Many groups were read as none](many-groups-were-read-as-none.md)
- [An enrolment was acknowledged before its floor fitted](newcomer-floor.md)
- [No alert told that a feeder's cap was not in force](no-alert-for-a-feeders-cut.md)
- [A fresh page of grants summed to more than the cap](page-over-cap.md)
- [A healthy site with a surge rating paged for its draw](paging-a-rated-site.md)
- [A call with no ticket that is held up on the way can undo a later change](plain-call-held-up-on-the-way.md)
- [A change of the members raced with its caller's leaving](race-as-a-change-outlived-its-caller.md)
- [A rack's cut was called in force when a later order was](rack-cut-in-force-by-anothers-order.md)
- [The ranks of one attempt got different values of a secret](ranks-got-different-values-of-a-secret.md)
- [A live node could be removed](removing-a-live-node.md)
- [A restore stopped for every node that was newer than its backup](restore-stopped-for-a-newer-node.md)
- [A revoked token took a backup](revoked-token-backs-up.md)
- [A revoked token read jobs' output, and a recovery token could not be revoked](revoked-token-read-output.md)
- [Rights outlasted a change of the provider](rights-outlasted-a-change-of-the-provider.md)
- [A job's running time counted its wait, and its wait its run](running-time-counted-the-queue.md)
- [Former members ran as a second cluster, and lost jobs went unreported](second-clusters-and-lost-history.md)
- [Sessions, sign-ins and the late signal, under a tester](sessions-and-sign-ins-under-a-tester.md)
- [A starved controller refused every `trust-disk`](starved-controller-refuses-trust.md)
- [The report hid a dead meter](the-report-hid-a-dead-meter.md)
- [The status granted watts to a node that had no key](the-status-granted-watts-to-a-node-with-no-key.md)
- [An operator's own token could not end the wait of an empty disk](trust-disk-with-a-named-token.md)
- [Nodes of two old clusters with one key shared their credentials](twins-with-no-era.md)
- [Two accounts had one name](two-accounts-had-one-name.md)
- [A provider that refuses UserInfo could sign nobody in](userinfo-that-refuses-stopped-every-sign-in.md)
- [A wrong site clock made curtailments late, and could not be mended](wrong-site-clock.md)

## internal/daemon/archive

- [A controller whose disk was nearly full could not be replaced](a-full-controller-could-not-be-replaced.md)
- [A salvaged history was backed up with no warning](a-salvaged-history-was-backed-up-with-no-warning.md)
- [On full disks, a strict report lacked a missed curtailment](full-disks-gave-a-strict-report-with-holes.md)

## internal/daemon/backupfile

- [A backup had no history, and showed jobs' environments](a-backup-had-no-history.md)

## internal/daemon/controllerd

- [A small disk refused a restore](a-small-disk-refused-a-restore.md)
- [An allocator with a former controller's id kept going down](allocator-with-a-former-id.md)
- [All but one of each round's calls to standing nodes were lost](calls-to-standing-nodes-were-lost.md)
- [What was left of the old cluster kept the restored one down](leftovers-of-a-restore.md)
- [A moved controller had a twin, and anybody could say where a controller was](moved-controller-had-a-twin.md)
- [Traffic that was recorded from 064e19d let somebody forge the servers' datagrams](recorded-traffic-forged-datagrams.md)
- [A controller that restarted blamed its nodes' keys](wrong-key-after-a-restart.md)

## internal/daemon/dashboard

- [A job's and the site's figures misled](figures-that-misled.md)
- [Signing out missed a tab](sign-out-missed-a-tab.md)
- [Slips of the dashboard](slips-of-the-dashboard.md)
- [The History page's mean counted the time in which nodes were silent](the-pages-mean-counted-silent-time.md)

## internal/daemon/guardd

- [A card whose job has filled its memory still burns no ballast](a-full-card-has-no-room-for-the-filler.md)
- [A new backstop left the limits up when its guard died just then](backstop-not-armed.md)
- [A floor that the agent had not ordered was taken for an exchange](floor-taken-for-an-exchange.md)
- [A node with no guard kept its watts, and a guard with no directory lived on](guardless-node.md)
- [An agent that stopped beside a frozen guard floored late](stop-beside-frozen-guard.md)

## internal/daemon/history

- [A killed leader lost up to a minute of readings](a-killed-leader-lost-a-minute.md)
- [A curtailment that held again after a restore was not reported](a-restored-curtailment-was-not-reported.md)
- [An alert level was reported to the grid as a limit](an-alert-level-was-reported-as-a-limit.md)
- [A report listed a curtailment that a restore had forgotten](forgotten-curtailment-in-a-report.md)
- [History drew more than the site can draw](history-drew-more-than-the-site-can.md)
- [The sensors' noise made a kept curtailment "exceeded"](noise-made-an-excursion.md)
- [The report called a kept curtailment exceeded as jobs end](readings-of-different-instants.md)
- [Revisions of an event erased earlier curtailments from the report](revisions-erased-curtailments-from-the-report.md)
- [The report hid a dead meter](the-report-hid-a-dead-meter.md)

## internal/daemon/hold

- [The service on Slurm's backup host released reservations, and doubled time limits](a-backup-host-released-reservations.md)
- [A job that was aside was asked about at the wrong size](a-job-that-was-aside-was-asked-about-wrongly.md)
- [A connector that came back gave an admitted job's watts away](a-returning-connector-gave-watts-away.md)
- [A test counted Slurm's own backfill against splay](a-test-counted-slurms-own-backfill.md)
- [Slurm and Kueue were asked to shed too late, or never](schedulers-asked-to-shed-too-late.md)
- [After an election a second job was shed for the same cut](second-job-shed-after-an-election.md)
- [A Slurm job that was cancelled came back and ran](slurm-cancelled-job-ran.md)
- [A job that waited for tomorrow's curtailment kept its nodes idle](slurm-curtailed-job-idles-its-nodes.md)
- [splay's drains mixed with Slurm's own](slurm-drains.md)
- [A job that named no accelerators got no time back](slurm-exclusive-time-limit.md)
- [An interactive job whose gate Slurm had killed held its nodes for ever](slurm-interactive-job-never-launched.md)
- [A Slurm job with `--no-requeue` ran twice](slurm-no-requeue-ran-twice.md)
- [Stopping the service took `--no-requeue` from a job](slurm-no-requeue-was-lost.md)
- [A job that the operator let through was requeued](slurm-opened-gate-requeued.md)
- [Jobs that took shards passed the gate with no watts](slurm-shards-passed-the-gate.md)
- [Nodes that were switched off hid a failure of splay](slurm-sleepers-hid-a-failure.md)
- [Slurm never woke a node that it had switched off](slurm-sleeping-nodes.md)
- [Slurm's jobs got no time back while a restore held the power](slurm-time-limit-in-a-restore.md)
- [Slurm's hold during an outage](slurm-without-splay.md)

## internal/daemon/hook

- [A flood of hook lines still floored a crowded node](hook-flood-wakes-the-agent.md)
- [One user's hook lines floored a node](hook-flood.md)

## internal/daemon/image

- [A cache that was out of inodes removed nothing](a-cache-out-of-inodes-removed-nothing.md)
- [A gateway's passing fault was called damage, and a silent registry held a job for six minutes](a-gateways-fault-was-called-damage.md)
- [Three wrong errors of images and secrets](three-wrong-errors-of-images-and-secrets.md)

## internal/daemon/loop

- [Listing jobs held up every change](listing-jobs-stalled-changes.md)

## internal/daemon/modbus

- [A gateway's "busy" was taken for the store's answer](a-busy-gateway-was-taken-for-the-store.md)
- [A store took the feed over the cap](a-store-took-the-feed-over-the-cap.md)
- [A cut was "in force" while a store's order held the feed over it](in-force-beside-a-stores-order.md)
- [Three plain stores did not work](three-plain-stores-did-not-work.md)

## internal/daemon/nvml

- [Floors that waited for ever](floors-that-waited-for-ever.md)
- [Some of a node's records did not outlast a power cut](node-records-not-synced.md)

## internal/daemon/openadr

- [An OpenADR cancellation curtailed the site, or left the order standing](openadr-cancellation-curtailed.md)
- [OpenADR's months and years ended at the wrong time](openadr-long-durations.md)
- [Sound OpenADR events were refused](openadr-sound-events-refused.md)

## internal/daemon/peer

- [With the name server down, controllers made no new connections](controllers-needed-the-name-server.md)
- [A moved controller had a twin, and anybody could say where a controller was](moved-controller-had-a-twin.md)

## internal/daemon/priority

- [Jobs starved the guard](jobs-starved-the-guard.md)

## internal/daemon/runner

- [The commands of cancelled jobs began](a-cancelled-command-began.md)
- [A gateway's passing fault was called damage, and a silent registry held a job for six minutes](a-gateways-fault-was-called-damage.md)
- [A home was judged late on a crowded machine](a-home-was-judged-late.md)
- [A job's own requeue brought a second signal, which tore its save](a-jobs-own-requeue-brought-a-second-signal.md)
- [A job's own mounts hid its home and its notice](a-mount-hid-the-jobs-home.md)
- [A read-only mount was written, and a mount showed covered files](a-mount-showed-more-than-the-node.md)
- [A node's wrong wall clock erased the logs of all its ended jobs](a-nodes-wall-clock-erased-its-logs.md)
- [A task that saved a file each second filled its home's disk](a-pausing-writer-filled-its-home.md)
- [A prolog that returns at once stopped backfill](a-quick-prolog-stopped-backfill.md)
- [An agent's restart at the barrier forgot the prolog](a-restart-lost-the-prolog.md)
- [A restart onto a spare threw that spare's pull away](a-restart-threw-its-spares-pull-away.md)
- [A restore called a job done that had requeued itself](a-restore-called-a-requeued-job-done.md)
- [A restore left a gang that had been pulling its image waiting for ever](a-restore-stranded-a-pulling-gang.md)
- [A restrained task's children stayed nice](a-restrained-tasks-children-stayed-nice.md)
- [A script's traps were guessed from its text](a-scripts-traps-were-guessed-from-its-text.md)
- [A cut `splay exec` said that nothing had changed, and a shell lost its filter's output](a-sessions-end-was-reported-wrongly.md)
- [A shell's job was done after its command had been hung up on](a-shell-that-was-hung-up-on-was-done.md)
- [SIGINT stopped at a shell, and a helper in Go took a script's notice](a-signal-stopped-at-a-shell-or-a-helper.md)
- [Without cgroups, a stop missed a process that had just made its own group](a-stop-missed-a-new-group-without-cgroups.md)
- [A task answered for another's small files](a-task-answered-for-anothers-small-files.md)
- [A trainer that handles SIGINT had its notice twice](a-trainer-that-handles-sigint-had-its-notice-twice.md)
- [The notice killed a job that had no handler and spawned many programs](a-waiting-notice-killed-a-job-that-spawns.md)
- [A shell that was working was ended as idle, and was done](a-working-shell-was-ended-as-idle.md)
- [A node that was short of process ids failed a job that never ran](aborted-start-failed-the-job.md)
- [A called-off attempt's epilog ran beside the next attempt](an-epilog-ran-beside-the-next-attempt.md)
- [A wrapper that was seen as it exited brought its trainer a second SIGTERM](an-exiting-wrapper-brought-a-second-signal.md)
- [A short break in the API ran a failed gang again](api-blip-reran-a-failed-gang.md)
- [A node with a dead or stalled disk held jobs that it never started](bad-disk-held-jobs.md)
- [A job's busy sessions starved the agent without the cpu controller](busy-sessions-starved-the-agent.md)
- [An agent's restart lost a task that was starting](claim-across-a-restart.md)
- [`--cpus` was not kept without the cpu controller](cpus-were-not-kept-without-the-controller.md)
- [A report that was held up gave a gang's late ranks more time](delayed-report-gave-a-rank-time.md)
- [Ended tasks piled up on a node, until a restart of its agent killed running jobs](ended-tasks-piled-up-on-a-node.md)
- [A test of errands raced its own deadline](errand-test-raced-its-deadline.md)
- [A command that was already exiting counted as stopped](exiting-job-counted-as-stopped.md)
- [A task began after its deadline, beside the next attempt](expired-task-began.md)
- [Five faults that came with mends to jobs and to Kueue](five-faults-of-mends-to-jobs.md)
- [A full Btrfs disk held a job and stopped the agent](full-copy-on-write-disk.md)
- [Gaps that fixes left](gaps-that-fixes-left.md)
- [A start that was held up after its claim counted as running time](held-start-counted-as-running.md)
- [A job was billed for the time before its command began](held-start-is-billed.md)
- [One user's hung lookup went round the site for ever](hung-lookup-of-one-user.md)
- [A job that was started inside its notice looped, or lost its save](job-started-inside-its-notice.md)
- [A gang's late rank ran past the time limit](late-rank-outlived-limit.md)
- [A late rank got its time back when the controllers restarted](late-rank-regains-time.md)
- [A time limit ran before its command began](limit-counted-before-the-start.md)
- [A job's log file and other files ignored its user's umask](log-file-ignored-umask.md)
- [MPICH on one node lost a script's variables](mpich-on-one-node-lost-variables.md)
- [A ninth signal pushed the first out](ninth-signal-dropped-the-first.md)
- [A job that took every process id broke the cap and killed other jobs](no-process-ids.md)
- [The notice killed a bash script with a trap on EXIT](notice-killed-bash-with-a-trap-on-exit.md)
- [A job that had only saved was done, once its notice was withdrawn](notice-taken-back-ended-job-as-done.md)
- [One user had every node set aside](one-user-set-nodes-aside.md)
- [A job that only used a pipe was killed when another filled their home](pipe-blamed-for-a-full-home.md)
- [The ranks of one attempt got different values of a secret](ranks-got-different-values-of-a-secret.md)
- [Root made directories on the node for a job, and an image chose its groups](root-followed-a-jobs-paths.md)
- [A job was done though the worker that `splay rsh` started was lost](rsh-called-a-lost-worker-done.md)
- [Running time was wrong across a reboot, a loss or a late start](running-time-across-a-reboot.md)
- [A job that ended in an outage was said to have run until the end of it](running-time-counted-an-outage.md)
- [A preemption during another stop's notice brought no signal](second-stop-brought-no-signal.md)
- [Sessions, sign-ins and the late signal, under a tester](sessions-and-sign-ins-under-a-tester.md)
- [A short gang failed beside a node that could not reach the API](short-gang-fails-beside-node-without-api.md)
- [A clean reboot made tasks done or failed](shutdown-race.md)
- [A signal to a stopping job was acknowledged and dropped](signal-to-a-stopping-job-was-dropped.md)
- [A trainer that could not be traced got a second SIGTERM under a slow launcher](slow-launcher-brought-a-second-sigterm.md)
- [A slow disk failed a job with `--requeue-after` on a node that was in touch](slow-start-spent-the-deadline.md)
- [A program that received from a socket was ended as idle](socket-reader-was-ended-as-idle.md)
- [Sound jobs were killed for mapped files and for another job's writes](sound-jobs-killed-by-the-police.md)
- [A stalled disk had a job billed past its end](stalled-disk-billed-past-the-end.md)
- [A disk that stalled under a running task held its job and misdated its end](stalled-disk-under-a-running-task.md)
- [The log of a job that ended on a stalled disk was short, with no note](stalled-log-ends-short.md)
- [A stop that came as a task started could lose its SIGTERM](stop-at-start-lost-its-sigterm.md)
- [A stop missed a child that was forked with signals blocked](stop-missed-a-child-forked-with-signals-blocked.md)
- [A stop misses a process that is making its own group](stop-missed-a-new-group.md)
- [A task could pass its memory, take every process id, or fill the disk of the homes](tasks-passed-bounds-without-cgroups.md)
- [Tasks shared the agent's keyring](tasks-shared-a-keyring.md)
- [Tasks that neither started nor ended](tasks-that-never-start.md)
- [A window of 3 s lost sound gangs](the-start-window-was-too-narrow.md)
- [The watch of a home filled its disk, and missed files that were renamed](the-watch-of-a-home-filled-it.md)
- [The wrong end decided a job](the-wrong-end-decided-a-job.md)
- [The wrong task answered for a home, or none did](the-wrong-task-answered-for-a-home.md)
- [Two attempts at once under `--requeue-after`](timeouts-that-are-not-kept.md)
- [The tmux of a second shell ran in the first job](tmux-joined-another-jobs-server.md)
- [A node that could not contain jobs took them](uncontained-nodes-took-jobs.md)
- [Output was lost with no mark](unmarked-gaps-in-logs.md)
- [Workers outlived a killed supervisor](warden.md)

## internal/daemon/spool

- [A closed or stalled log stopped the guard](stalled-log.md)

## internal/daemon/store

- [One flipped bit dropped the last acknowledged job of a lone controller](a-flipped-count-dropped-the-last-entries.md)
- [A lost log passed for a new disk](a-lost-log-passed-for-a-new-disk.md)
- [A full disk stopped reads, an election and a restore](full-disk-stopped-a-controller.md)

## internal/daemon/vouchd

- [A task kept witnesses that its cluster did not know](a-task-kept-witnesses-that-its-cluster-did-not-know.md)
- [Witnesses that came back, changed their keys or got no orders](witnesses-that-came-back-or-changed.md)

## internal/lab/bench

- [`bench` and `sim` gave false verdicts, or died at the start](bench-false-verdicts.md)
- [The level ran away while a guard was silent](level-beside-a-silent-guard.md)

## internal/lab/harness

- [Jobs that waited for the corridor started outside it](jobs-that-waited-for-the-corridor-started-outside-it.md)
- [A simulated node asked for its tasks as an old agent does](simulated-node-asked-as-an-old-one.md)
- [A simulated node that could not reach the API held its job for ever](simulated-node-without-api-held-job.md)

## internal/lab/plant

- [Running time was wrong across a reboot, a loss or a late start](running-time-across-a-reboot.md)

## internal/lab/policy

- [Open: a slow sweep is scattered for nothing](a-slow-sweep-was-scattered-for-nothing.md)
- [Like jobs still run at unlike speeds on a dense site](like-jobs-run-at-unlike-speeds.md)
- [Shifts passed a job's credit though ballast kept the swing](shifts-passed-the-credit-under-ballast.md)

## internal/lab/record

- [Small steps of a cap excused any swing](cap-steps-excused-any-swing.md)
- [Jobs that only just fit](jobs-that-only-just-fit.md)
- [The judge excused too much after a reset](judge-after-a-reset.md)
- [The two verdicts disagreed on ended jobs under a set budget](two-verdicts-on-ended-jobs.md)
- [A run's verdict called a right refusal a broken promise](verdict-blind-to-watts.md)
- [The verdict called a broken swing "held"](verdict-excused-too-much.md)
- [A run's verdict missed a gang that waited although it fitted on busy nodes](verdict-missed-a-gang-that-fit-on-busy-nodes.md)
- [A run's verdict blamed an even gang's placement](verdict-on-even-gangs.md)

## internal/lab/sim

- [A blip ended with allocations of nothing](a-blip-ended-with-allocations-of-nothing.md)
- [Beside a silent node a borrower was never queued again](a-borrower-beside-a-silent-node.md)
- [A broken swing was excused, and a grid's limit switched 3 U off](a-broken-swing-was-excused.md)
- [A card that failed its probe let a cut in](a-card-that-failed-its-probe-let-a-cut-in.md)
- [A curtailment was said to be met beside deaf cards that rest](a-curtailment-is-met-beside-deaf-cards.md)
- [A curtailment was accepted, and missed](a-curtailment-was-accepted-and-missed.md)
- [A curtailment was met beside a node that had just died](a-curtailment-was-met-beside-a-dead-node.md)
- [Open: a cut after a drain takes too much ballast](a-cut-after-a-drain-takes-too-much-ballast.md)
- [A cut and some ended jobs made every node stop standing](a-cut-ended-standing-on-the-whole-site.md)
- [A cut that leaves little spare stops a borrower](a-cut-stops-a-borrower.md)
- [A cut waited for working gangs in a narrow corridor](a-cut-waited-for-working-gangs.md)
- [A dead agent's ballast burnt without end](a-dead-agents-ballast-burnt-without-end.md)
- [A deaf card's watts were lent while it rested](a-deaf-cards-watts-were-lent-while-it-rested.md)
- [An allocator's death after a few stalls lapsed all of its standing nodes](a-death-after-stalls-lapsed-standing-nodes.md)
- [A deep cut was billed as no loss](a-deep-cut-was-billed-as-no-loss.md)
- [A deep dip in the compute phase was taken for the exchange](a-deep-dip-was-taken-for-the-exchange.md)
- [A dip of all the feeders seemed to cancel](a-dip-of-all-feeders-seemed-to-cancel.md)
- [A giant's last ranks waited for the minute's window](a-giants-last-ranks-waited-for-the-minute.md)
- [A job that started on another's watts ran under the least level](a-job-ran-at-its-floor-on-anothers-watts.md)
- [A job started under a cap that was below the floors](a-job-started-under-a-cap-below-the-floors.md)
- [A job that grew during a cut never got its loan back](a-job-that-grew-during-a-cut-never-got-its-loan-back.md)
- [A job that was too wide for the corridor waited for ever](a-job-too-wide-for-the-corridor-waited-for-ever.md)
- [A few lapsed leases put out a whole feeder's ballast](a-lapse-put-out-all-ballast.md)
- [A feeder whose agents started late was frozen for a window](a-late-feeder-was-frozen-for-a-window.md)
- [A meter that read a little low held the feed over the cap](a-low-meter-held-the-feed-over-the-cap.md)
- [A meter kept room for a load that had gone](a-meter-kept-room-for-a-load-that-had-gone.md)
- [A metered limit kept too little for its other load](a-metered-limit-kept-too-little.md)
- [A new agent lent the watts of cards that were known to be deaf](a-new-agent-lent-deaf-cards-watts.md)
- [A new leader's cut took a feeder to its floors](a-new-leaders-cut-floored-a-feeder.md)
- [A new primary shed nodes that were easing down](a-new-primary-shed-nodes-that-were-easing-down.md)
- [A newcomer broke a grid's limit under an outage cap](a-newcomer-broke-a-limit-under-an-outage-cap.md)
- [A sealed site's newcomer waited beside a protected job, or one at its floor](a-newcomer-waited-beside-some-jobs.md)
- [A newcomer waits for steps that nobody hears](a-newcomer-waits-for-steps-that-nobody-hears.md)
- [A newcomer's idle draw passed a cap that was shown as in force](a-newcomers-idle-draw-passed-a-cap-shown-in-force.md)
- [A newcomer's idle draw stayed over a sealed site's cap](a-newcomers-idle-draw-waited-for-the-corridor.md)
- [A curtailment that was over slowed every later restart](a-past-curtailment-slowed-every-restart.md)
- [A protected job's end or start in a ramp passed a sealed site's budget](a-protected-job-changed-a-sealed-ramp.md)
- [A ramp took a newcomer's floor at once](a-ramp-took-a-newcomers-floor-at-once.md)
- [A restart of every daemon passed a grid's limit](a-restart-of-every-daemon-passed-a-grids-limit.md)
- [A restart took a newcomer's floor at once](a-restart-took-a-newcomers-floor-at-once.md)
- [A giant that had lost its place in the corridor never started again](a-restarting-giant-never-started.md)
- [A sweep that resumes in step still falls through its fill](a-resumed-sweep-falls-through-its-fill.md)
- [A returning node lost its least draws beneath a rack](a-returning-node-lost-its-least-draws-beneath-a-rack.md)
- [A sealed rack's ramp slowed protected jobs](a-sealed-racks-ramp-slowed-protected-jobs.md)
- [A sealed site confirmed a cut with no card tested](a-sealed-site-confirmed-a-cut-with-no-card-tested.md)
- [A sealed site returned from its outage cap at once](a-sealed-site-returned-from-its-outage-cap-at-once.md)
- [A second order ended the excuse of silent nodes](a-second-order-ended-the-excuse-of-silent-nodes.md)
- [A set-up was timed from an agent's restart](a-set-up-was-timed-from-an-agents-restart.md)
- [A slow set-up was ended as hung](a-slow-set-up-was-ended-as-hung.md)
- [A standing site did not rise in its first minute](a-standing-site-did-not-rise-in-its-first-minute.md)
- [A standing site's draw was dated with the present](a-standing-sites-draw-was-misdated.md)
- [After a step back of the clock, a frozen draw was shown as fresh](a-step-back-froze-the-draw.md)
- [A step of the clock killed jobs for a later curtailment, and dated others in the future](a-step-of-the-clock-left-dates-behind.md)
- [A store that did nothing was counted on, and one that was short of charge stepped the feed](a-store-that-did-nothing-was-counted-on.md)
- [A store's last order outlived a cut, and its meter was always believed](a-stores-last-order-and-its-meter.md)
- [A wide job's rest added to a ramp](a-wide-jobs-rest-added-to-a-ramp.md)
- [A wiring lowered a sealed site's ceilings at once](a-wiring-lowered-sealed-ceilings-at-once.md)
- [A young lender's restart stopped a borrower](a-young-lenders-restart-stopped-a-borrower.md)
- [Agents that died in a ramp passed a grid's limit](agents-that-die-in-a-ramp-pass-a-grids-limit.md)
- [An agent's restart stopped a borrower on another node](an-agents-restart-stopped-a-borrower.md)
- [An overload in bursts lapsed leases again and again](an-overload-in-bursts-lapsed-leases.md)
- [An overload took a sealed site's allocations](an-overload-took-a-sealed-sites-allocations.md)
- [Attempts at five open swings](attempts-at-five-open-swings.md)
- [Held ballast goes out at once beside a faint job, though U is not 0: no row covers it, and the new limit does not](ballast-beside-a-faint-job.md)
- [Ballast went out in one step beside a few jobs](ballast-flickered-beside-few-jobs.md)
- [Ballast held the place of a job that could not start, and then went out at once](ballast-for-a-waiting-job.md)
- [Three ways in which ballast still goes out in one step](ballast-goes-out-in-one-step.md)
- [The status overstated ballast beside quick jobs](ballast-was-overstated.md)
- [`bench` and `sim` gave false verdicts, or died at the start](bench-false-verdicts.md)
- [Brief dips of large jobs pass the band](brief-dips-pass-the-band.md)
- [An operator's budget was passed as one sweep followed another](budget-passed-between-sweeps.md)
- [A coarse band stopped climbing too soon](coarse-band-stopped-short.md)
- [Controllers that returned in a ramp floored a sealed site](controllers-that-returned-in-a-ramp-floored-a-sealed-site.md)
- [A job that drew little put out held ballast](cool-job-puts-out-held-ballast.md)
- [Curtailments miscounted a waiting newcomer](curtailments-miscounted-a-waiting-newcomer.md)
- [A cut was called in force before resting cards were seen to obey it](cut-confirmed-beside-resting-cards.md)
- [A cut was in force beside stalled cards, in four more ways](cut-in-force-beside-stalled-cards-in-four-ways.md)
- [Delays of very quick jobs made the draw dip](delays-of-quick-jobs.md)
- [Breaking a stall's lock dropped the draw by up to 15 U](delays-took-the-floor-away.md)
- [A drain of many feeders passed the swing](drain-of-many-feeders-passes-the-swing.md)
- [Each election gave a job most of its credit for delays back](elections-renewed-scatter-credit.md)
- [The end of a long veil passes 3 U (new with 5d75c628)](end-of-a-long-veil.md)
- [The swing broke as the largest job ended](end-of-the-largest-job.md)
- [A sweep's first rest after a stall fell by 8 U](fall-after-a-stall.md)
- [Feeders put their ballast out as their last jobs ended](fall-held-by-feeders.md)
- [Ends of jobs and returning power passed 3 U](falls-and-returns-passed-the-swing.md)
- [Faults of power that had no test, and are left open](faults-of-power-that-are-left.md)
- [A job's and the site's figures misled](figures-that-misled.md)
- [The first server to recover from an overload took every feeder](first-server-took-all-feeders.md)
- [Five tests that had been eased or deleted](five-eased-tests.md)
- [The floors hid the jobs' swings from new agents](floors-hid-the-swings-from-new-agents.md)
- [Forbidden ballast burnt on after a seal](forbidden-ballast-burnt-on-after-a-seal.md)
- [Gentle jobs rose from their floors past the budget](gentle-jobs-leapt-from-their-floors.md)
- [Repowered nodes still pass 3 U with gentle jobs, now in minutes that no fault excuses (313bd43d)](gentle-refill.md)
- [A few giant jobs passed the operator's budget](giants-passed-their-budget.md)
- [The hang of one process was not ended](hang-of-one-process-was-not-ended.md)
- [Ballast that held a fall broke the swing of the jobs that were left](held-falls-passed-the-swing.md)
- [A sealed site passed its surge rating with no fault](idle-ballast-was-free-of-the-surge-rating.md)
- [Idle feeders held the watts that a job was admitted on](idle-feeders-and-admitted-watts.md)
- [A job's page contradicted itself, and `splay up` backdated its jobs](job-page-told-untruths.md)
- [A job started on loans that nobody could make](job-starts-on-loans-that-cannot-come.md)
- [Jobs started with the ballast's last step in their windows](jobs-started-beside-the-ballasts-step.md)
- [Jobs started beside a silent node's peak that nothing covered](jobs-started-beside-uncovered-peaks.md)
- [Jobs started on loans that no corridor could make](jobs-started-on-loans-that-no-corridor-could-make.md)
- [Jobs that waited for the corridor started outside it](jobs-that-waited-for-the-corridor-started-outside-it.md)
- [The ladder slows jobs whose swing is too small to widen the band (regression of 313bd43d; speed only)](ladder-slows-gentle-jobs.md)
- [Large jobs that ended together passed an operator's budget](large-ends-on-slow-cards.md)
- [A large job that started beside small ones broke the swing](large-job-beside-small-ones.md)
- [The swing broke as several large jobs ended, and again a minute later](largest-jobs-end-together.md)
- [The last jobs of a drain passed the swing](last-jobs-of-a-drain.md)
- [The first orders of late nodes jumped to their allocations](late-nodes-jumped-to-their-allocations.md)
- [Late nodes lost a curtailment on a site of three controllers](late-nodes-lost-a-curtailment-of-three-controllers.md)
- [Late telemetry said that the feeders were still apart](late-telemetry-kept-feeders-apart.md)
- [Least draws rested on leases after a protected job's start or end](least-draws-rested-on-leases.md)
- [Lighter work was ended as hung](lighter-work-was-ended-as-hung.md)
- [After a long stall, the jobs resumed in one step](long-stall.md)
- ["Met" and "in force" were said beside cards that had not been tested](met-was-said-beside-untested-cards.md)
- [Named limits and floors did not wait for resting cards](named-limits-and-floors-beside-resting-cards.md)
- [One card's test passed all the cards of a stalled gang](one-cards-test-passed-its-neighbours.md)
- [One feeder's few watts recounted the whole site, again and again](one-feeders-watts-recounted-the-whole-site.md)
- [One late server held up the restart of every job](one-late-server-held-up-every-restart.md)
- [One node unsealed a whole site](one-node-unsealed-a-whole-site.md)
- [One named limit's ramp kept every other from coming into force](one-ramp-kept-every-named-limit-waiting.md)
- [One job that swings by six budgets sometimes passes the budget](one-wide-job-passes-a-tight-budget.md)
- [The onset of a stall was underestimated for jobs with brief rests](onset-of-unseen-rests.md)
- [An urgent sweep's preemptions swung the site by 5 to 8 U](preemption-swung-the-site.md)
- [Power priority did nothing across feeders](priority-across-feeders.md)
- [A protected job lost its loans beside a silent neighbour](protected-job-slowed-beside-a-silent-neighbour.md)
- [The draw rose to a raised cap outside the budget, and that was excused](raised-cap-passed-the-swing.md)
- [Nodes that had lost their power were filled faster than the budget](repowered-nodes-passed-the-swing.md)
- [Taking the reserve back passed the swing's budget](reserve-taken-back-passed-the-swing.md)
- [Agents that restart in a stall still break the swing for gentle jobs, or under a tight budget (54f62d33 is a partial mend)](restart-in-a-gentle-stall.md)
- [Restarted agents took a stall for their jobs' usual draw](restarted-agents-forgot-a-stall.md)
- [A small cut in an outage took a sealed site to its floors](returning-nodes-floored-a-sealed-site.md)
- [Scattering cost a job twice its credit](scatter-overdraws-credit.md)
- [Silent nodes ended the loans of a dense feeder](silent-nodes-ended-a-dense-feeders-loans.md)
- [A slow enrolment was recorded as a silence](slow-enrolment-was-a-silence.md)
- [Nodes that left during a stall lowered the band twice](stall-beside-lost-nodes.md)
- [A stall in a site's first minute sagged under ballast](stall-in-the-first-minute.md)
- [Ballast falls short in a stall of very quick jobs](stall-of-quick-jobs-is-underfilled.md)
- [Stalls of quick jobs passed 3 U](stalls-of-quick-jobs-passed-the-swing.md)
- [An ended job's draw was burnt twice](stand-ins-were-burnt-twice.md)
- [The status excused a swing by the peaks of ended jobs](status-excused-peaks-of-ended-jobs.md)
- [The status and the alerts hid a swing](status-hid-the-swing.md)
- [A steady job hid a small one's swing, and the ballast went out](steady-job-hid-a-small-ones-swing.md)
- [A new allocator swung the site](swing-lost-at-failover.md)
- [Starts, a slack cap and a sweep's end passed 3 U](swing-of-starts-and-ends.md)
- [With no ballast, every dip of a slow lock broke the swing](swing-without-ballast.md)
- [Three attempts at open swings that failed](swings-that-three-attempts-left.md)
- [The two verdicts disagreed on ended jobs under a set budget](two-verdicts-on-ended-jobs.md)
- [A run's verdict called a right refusal a broken promise](verdict-blind-to-watts.md)
- [The verdict called a broken swing "held"](verdict-excused-too-much.md)
- [What the waits for stalled cards and for room broke](what-the-waits-for-stalled-cards-broke.md)
- [A job's work was taken for ballast in a narrow corridor](work-taken-for-ballast-in-a-narrow-corridor.md)

## internal/lab/testbed

- [`bench` and `sim` gave false verdicts, or died at the start](bench-false-verdicts.md)

## internal/lab/up

- [A lock in three clusters was not shown as one](clusters-not-shown-locked.md)

## internal/power/agent

- [A busy wait passed for a gang's work](a-busy-wait-passed-for-a-gangs-work.md)
- [A cut waited for a draw that never came back](a-cut-waited-for-a-draw-that-never-came.md)
- [A job that a new agent took to be stalled overdrew the node's bucket](a-dormant-job-overdrew-the-bucket.md)
- [A new agent lent the watts of cards that were known to be deaf](a-new-agent-lent-deaf-cards-watts.md)
- [A rack forgot its failed cards](a-rack-forgot-its-failed-cards.md)
- [A rank that had ended spoke for its job](a-rank-that-had-ended-spoke-for-its-job.md)
- [A sealed site confirmed a cut with no card tested](a-sealed-site-confirmed-a-cut-with-no-card-tested.md)
- [A slow set-up was ended as hung](a-slow-set-up-was-ended-as-hung.md)
- [A task that never started lit ballast on a lent floor](a-task-that-never-started-lit-ballast-on-a-lent-floor.md)
- [A task that waited for the corridor was forgotten by the next agent](a-waiting-task-was-forgotten-by-the-next-agent.md)
- [An adopted job whose members turned over was billed too little](adopted-turnover-lost-energy.md)
- [An agent that spun, and killed its guard](agent-spins.md)
- [A gang's bill fell after a change of leader](bill-short-after-a-new-leader.md)
- [A short job was billed next to nothing when its agent was killed](bills-across-an-agents-restart.md)
- [A cut was in force beside stalled cards, in four more ways](cut-in-force-beside-stalled-cards-in-four-ways.md)
- [A cut was never confirmed beside a job that had once drawn more](cut-never-confirmed-beside-a-cycling-job.md)
- [A cut waited for good beside sensors that read low](cut-waited-beside-sensors-that-read-low.md)
- [A task that ended without an agent was billed for later work](ended-task-billed-for-unlimited-work.md)
- [A failed card's watts were outside the books](failed-card-watts.md)
- [A floor that the agent had not ordered was taken for an exchange](floor-taken-for-an-exchange.md)
- [The hang of one process was not ended](hang-of-one-process-was-not-ended.md)
- [A report that lay in a paused controller was dated at the wake-up](held-report-dated-late.md)
- [The level ran away while a guard was silent](level-beside-a-silent-guard.md)
- [Lighter work was ended as hung](lighter-work-was-ended-as-hung.md)
- [A lost accelerator was taken to go on as it last was](lost-card-stays-as-it-was.md)
- ["Met" and "in force" were said beside cards that had not been tested](met-was-said-beside-untested-cards.md)
- [The onset of a stall was underestimated for jobs with brief rests](onset-of-unseen-rests.md)
- [A job that ended during a restore was billed nothing since the backup](restore-dropped-a-bill.md)
- [A job that ended in an outage was said to have run until the end of it](running-time-counted-an-outage.md)
- [An accepted `sensor_noise` crashed the agent](sensor-noise-crash.md)
- [Shedding a job ended its node's tasks that had no accelerator](shedding-a-job-ended-tasks-with-no-accelerator.md)
- [Short bursts of lighter work were ended as hung](short-bursts-of-lighter-work-were-ended-as-hung.md)
- [The status excused a swing by the peaks of ended jobs](status-excused-peaks-of-ended-jobs.md)
- [What the waits for stalled cards and for room broke](what-the-waits-for-stalled-cards-broke.md)

## internal/power/allocator

- [A cut waited for borrowers to hand their loans back](a-cut-waited-for-borrowers.md)
- [A large site's leader stood still](a-large-sites-leader-stood-still.md)
- [A recount closed on a node that could not reach its new primary](a-recount-closed-on-a-node-that-was-astray.md)
- [An adopted job whose members turned over was billed too little](adopted-turnover-lost-energy.md)
- [A primary that heard only the leader held up a cut](adrift-primary.md)
- [An overload in bursts lapsed leases again and again](an-overload-in-bursts-lapsed-leases.md)
- [A node that kept calling was removed as powered off](calling-node-removed.md)
- [A cut was passed when a silent node with failed cards was heard for an instant](cut-as-a-failed-node-blinks.md)
- [A cut was said to be in force with no room for failed cards](cut-with-no-room-for-failed-cards.md)
- [A short job could be billed nothing](end-through-a-lagging-server.md)
- [A failed card's watts were outside the books](failed-card-watts.md)
- [Failed cards hid their draw](failed-cards-hid-their-draw.md)
- [The cap was passed while a standby served a node with failed cards](failed-cards-on-a-node-that-the-standby-serves.md)
- [The cap was passed beside a node with failed cards that got no answers](failed-cards-on-a-node-with-no-answers.md)
- [A card that failed just before its node fell silent was charged to nobody](fault-in-a-last-renewal.md)
- [Faults of power that had no test, and are left open](faults-of-power-that-are-left.md)
- [Healthy nodes were fenced](fencing-healthy-nodes.md)
- [Floors that waited for ever](floors-that-waited-for-ever.md)
- [A controller that wakes from a freeze puts the site clock ahead](frozen-controller-put-the-clock-ahead.md)
- [A report that lay in a paused controller was dated at the wake-up](held-report-dated-late.md)
- [Jobs that waited for the corridor started outside it](jobs-that-waited-for-the-corridor-started-outside-it.md)
- [Cards that were known to be deaf let a cut in](known-deaf-cards-let-a-cut-in.md)
- [A lost roll counted failed cards twice](lost-roll-counted-failed-cards-twice.md)
- [A term that nobody won stopped the leader's work](lost-term-stopped-the-leader.md)
- [Rare stalls kept a feeder resting for ever](rare-stalls-kept-a-feeder-resting.md)
- [A revoked node went on getting leases](revoked-node-kept-its-lease.md)
- [A silent node's failed cards were charged to nobody](silent-nodes-failed-cards.md)
- [A silent node's watts were freed before the other feeders had made room](silent-peak-uncovered-between-feeders.md)
- [A node with a bad card and a slow link was fenced](slow-node-with-a-bad-card-was-fenced.md)
- [Nodes at their floors beside a primary that they could not reach](unreachable-primary.md)
- [A wrong site clock made curtailments late, and could not be mended](wrong-site-clock.md)

## internal/power/corridor

- [A frozen agent carried out an old order](a-frozen-agent-carried-out-an-old-order.md)
- [A feeder whose agents started late was frozen for a window](a-late-feeder-was-frozen-for-a-window.md)
- [The first orders of late nodes jumped to their allocations](late-nodes-jumped-to-their-allocations.md)

## internal/power/guard

- [A frozen agent carried out an old order](a-frozen-agent-carried-out-an-old-order.md)
- [Slow reads made a cut-off node late to its allocation](late-to-the-allocation.md)
- [splay's own floor was blamed on somebody else](own-floor-blamed-on-others.md)
- [One slow write kept a node at its floor](slow-first-write.md)
- [Slow reads made the floor late](slow-reads.md)

## internal/power/lease

- [A cut forgot a failed card beside a silent node](a-cut-forgot-a-failed-card-beside-a-silent-node.md)
- [A new agent lent a floor that its guard was burning](a-new-agent-lent-a-floor-that-its-guard-burnt.md)
- [A rack forgot its failed cards](a-rack-forgot-its-failed-cards.md)
- [A cut behind an unconfirmed first cap gets no room for tests](cut-behind-a-first-cap.md)
- [A cut stayed pending during a restore's hold](cut-pending-during-a-hold.md)
- [Evening the load stalled a sealed site](evening-the-load-stalled-a-sealed-site.md)
- [A failed card's watts were outside the books](failed-card-watts.md)
- [A cap stayed "in force" beside failed cards and another feeder's silent node](failed-cards-and-another-feeders-silent-node.md)
- [A floor rose past the cap beside cards that ignore their limits](floors-rose-beside-failed-cards.md)
- [Idle feeders held the watts that a job was admitted on](idle-feeders-and-admitted-watts.md)
- [Jobs under the least level were given watts that might be stuck](least-level-took-freed-watts.md)
- [One feeder's few watts recounted the whole site, again and again](one-feeders-watts-recounted-the-whole-site.md)
- [A reserved peak was freed before the node's failed cards were charged](peak-freed-before-failed-cards.md)
- [A run of removals kept all the freed watts back](removals-kept-freed-watts.md)
- [A node that returned with failed cards floored its feeder](returning-node-floored-its-feeder.md)
- [A silent node's failed cards were charged to nobody](silent-nodes-failed-cards.md)
- [Replacing nodes on one feeder put another feeder's jobs at their floor](swapped-nodes-floored-a-feeder.md)

## internal/power/level

- [A cut was taken for a stall](a-cut-was-taken-for-a-stall.md)
- [The swing broke as the largest job ended](end-of-the-largest-job.md)
- [A sweep's first rest after a stall fell by 8 U](fall-after-a-stall.md)

## internal/power/ramp

- [A feeder whose telemetry was late was throttled to its floor](unheard-feeder-was-floored.md)

## internal/power/rhythm

- [A deep dip in the compute phase was taken for the exchange](a-deep-dip-was-taken-for-the-exchange.md)
- [Dips in the compute phase still widened U after they were known for dips](dips-outlived-their-mistake.md)

## internal/power/scatter

- [A new leader took a past stall for the jobs' own checkpoints](a-new-leader-took-a-stall-for-checkpoints.md)
- [Attempts at five open swings](attempts-at-five-open-swings.md)
- [Jobs on dead nodes stopped the scattering of all others](dead-jobs-stopped-scattering.md)
- [Delays of very quick jobs made the draw dip](delays-of-quick-jobs.md)
- [Breaking a stall's lock dropped the draw by up to 15 U](delays-took-the-floor-away.md)
- [Each election gave a job most of its credit for delays back](elections-renewed-scatter-credit.md)
- [Scattering cost a job twice its credit](scatter-overdraws-credit.md)
- [Scattering backed off soon after a node died](scattering-backs-off-after-a-death.md)
- [Shifts passed a job's credit though ballast kept the swing](shifts-passed-the-credit-under-ballast.md)

## internal/power/sense

- [A deaf card's watts were lent while it rested](a-deaf-cards-watts-were-lent-while-it-rested.md)
- [A new agent lent the watts of cards that were known to be deaf](a-new-agent-lent-deaf-cards-watts.md)
- [Cards that were known to be deaf let a cut in](known-deaf-cards-let-a-cut-in.md)
- [Healthy cards barred after a reset of their limits](reset-bars-cards.md)

## internal/power/telemetry

- [A new leader called the last minute's swing 0 W](a-new-leader-called-the-swing-nothing.md)
- [One silent node hid the site's swing](a-silent-node-hid-the-swing.md)
- [A job's start hid another's end from the status](a-start-hid-an-end.md)
- [Small steps of a cap excused any swing](cap-steps-excused-any-swing.md)
- [A cut at an election was called a breach](cut-at-an-election-was-a-breach.md)
- [A first budget judged the starts before it](first-budget-judged-earlier-starts.md)
- [A node that joined was a swing after an election](joined-node-was-a-swing-after-an-election.md)
- [A new leader forgot the steepest second, the peak and the surge](new-leader-forgot-the-steepest-second.md)
- [A removed node was a swing after an election](removed-node-was-a-swing-after-an-election.md)
- [The status excused falls that ballast should hold](status-excused-falls-that-ballast-holds.md)
- [The status excused a swing by the peaks of ended jobs](status-excused-peaks-of-ended-jobs.md)
- [The status and the alerts hid a swing](status-hid-the-swing.md)
- [The surge in use forgot its energy](surge-used-forgot-energy.md)
- [A tighter budget judged the minute before it](tighter-budget-judged-the-past.md)

## kubernetes/internal/admission

- [A pod that a Job added in the shadow lacks the gate](a-growth-in-the-shadow-lacks-the-gate.md)
- [A growth lost track of the pods that its Job had](a-growth-lost-track-of-its-running-pods.md)
- [A Kueue Job's growth started without its watts](a-growth-started-without-its-watts.md)
- [A growth that waited for quota kept a cut from shedding its Job](a-growth-without-quota-defeated-shedding.md)
- [A job that was aside was asked about at the wrong size](a-job-that-was-aside-was-asked-about-wrongly.md)
- [A Job whose growth is aside escapes preemption](a-job-whose-growth-is-aside-escapes-preemption.md)
- [A connector that came back gave an admitted job's watts away](a-returning-connector-gave-watts-away.md)
- [A workload from before the wiring had no gate](a-workload-from-before-the-wiring-had-no-gate.md)
- [A workload was judged on nodes as they were before a cordon](a-workload-was-judged-before-a-cordon.md)
- [Five tests that had been eased or deleted](five-eased-tests.md)
- [Four ways in which a Kueue workload never ran](four-kueue-workloads-that-never-ran.md)
- [A workload kept its quota while it waited for a curtailment](kueue-curtailed-workload-keeps-its-quota.md)
- [A new LimitRange made running pods with no accelerator hold power](kueue-later-default.md)
- [One mistyped Job stopped every admission](kueue-one-typo-stopped-all.md)
- [A workload that was admitted in part did not return to the queue](kueue-partial-admission.md)
- [Kueue's passes outlived their reason](kueue-passes.md)
- [Pods that had ended or were stopping counted as other work](kueue-pods-that-stop.md)
- [A workload was evicted because another of its gang allowed that](kueue-shed-an-unwilling-workload.md)
- [A workload was steered where its pods could not run](kueue-steered-where-no-pod-could-run.md)
- [A workload that was too large kept Kueue's quota](kueue-too-large.md)
- [The check passed everything when Kueue counted accelerators under another name](kueue-transformed-resource.md)
- [Kueue workloads stranded each other's pods](kueue-workloads-stranded-each-others-pods.md)
- [After an election a second job was shed for the same cut](second-job-shed-after-an-election.md)
- [A job that waited for tomorrow's curtailment kept its nodes idle](slurm-curtailed-job-idles-its-nodes.md)
- [A wide workload of unequal pods was called too large](unequal-pods-were-called-too-large.md)

## kubernetes/internal/podnotes

- [Adopted jobs ended too soon or never](adopted-jobs-end-wrongly.md)
- [A pod could move its bill to root](pod-dodges-its-bill.md)

## test/e2e

- [A backup had no history, and showed jobs' environments](a-backup-had-no-history.md)
- [One dead controller blocked the removal of a dead node](a-dead-controller-blocked-removals.md)
- [A sealed node that came down after a restore lost its jobs](a-descending-node-lost-its-jobs.md)
- [A dropped login ended a shell's job, and the work in its tmux](a-dropped-terminal-ended-its-shell.md)
- [`splay logs --follow` spliced two attempts across a restore](a-followed-log-was-spliced-across-a-restore.md)
- [A forward made a connection of its own, and needed IPv6](a-forward-connected-by-itself-and-only-by-ipv6.md)
- [A Kueue Job's growth started without its watts](a-growth-started-without-its-watts.md)
- [A Job whose growth is aside escapes preemption](a-job-whose-growth-is-aside-escapes-preemption.md)
- [A new agent took a sealed node to its floor at once after a restore](a-new-agent-fell-at-once-after-a-restore.md)
- [A new seat went unlogged, and a stopped controller waited for an election](a-new-seat-went-unlogged.md)
- [A new machine got the watts of one that a restore had forgotten](a-newcomer-got-the-watts-of-a-forgotten-machine.md)
- [A pasted secret was cut, and was said to be set](a-pasted-secret-was-cut.md)
- [A restart of every daemon passed a grid's limit](a-restart-of-every-daemon-passed-a-grids-limit.md)
- [A restore floored a sealed site at once](a-restore-floored-a-sealed-site-at-once.md)
- [A restore's confirmation asked the wrong people for the list of machines](a-restore-miscounted-its-machines.md)
- [A restore test stopped its agent too soon](a-restore-test-stopped-its-agent-too-soon.md)
- [A saving task was killed though its witnesses heard it](a-saving-task-was-killed-though-its-witnesses-heard-it.md)
- [A script confirmed a restore without a silent, newer machine](a-script-confirmed-a-restore-blind.md)
- [A second login outlived the logout](a-second-login-outlived-the-logout.md)
- [A cut `splay exec` said that nothing had changed, and a shell lost its filter's output](a-sessions-end-was-reported-wrongly.md)
- [A supervisor floored a node that a new agent had taken over](a-supervisor-floored-a-node-that-a-new-agent-had-taken-over.md)
- [A test counted Slurm's own backfill against splay](a-test-counted-slurms-own-backfill.md)
- [A shell that was working was ended as idle, and was done](a-working-shell-was-ended-as-idle.md)
- [A workload was judged on nodes as they were before a cordon](a-workload-was-judged-before-a-cordon.md)
- [An adopted job that began and ended in an outage was never listed or billed](adopted-job-in-an-outage-never-listed.md)
- [Agents that died in a ramp passed a grid's limit](agents-that-die-in-a-ramp-pass-a-grids-limit.md)
- [The allocation was recorded before the limits had fallen to it](allocation-recorded-before-the-limits-fell.md)
- [An allocator lost the cluster after a restore](allocator-lost-a-restored-cluster.md)
- [An empty mode floored a busy node](an-empty-mode-floored-a-busy-node.md)
- [Applying the manifests opened the webhook](applying-the-manifest-opened-the-webhook.md)
- [A new backstop left the limits up when its guard died just then](backstop-not-armed.md)
- [`bench` and `sim` gave false verdicts, or died at the start](bench-false-verdicts.md)
- [A hung card kept calibration from ending](calibrate-hung-card.md)
- [Calibration ignored the agent's data directory](calibrate-ignored-the-data-directory.md)
- [Cards kept their limits when signals stopped every process of a node](cards-kept-their-limits-when-signals-stopped-every-process.md)
- [Cards kept their limits when the agent, the guard and the backstop all froze](cards-kept-their-limits-when-three-processes-froze.md)
- [Cards kept their limits when the agent, the guard and the backstop all died](cards-kept-their-limits-with-no-process-left.md)
- [Routine changes of membership left no majority that could write](changes-that-left-no-writer.md)
- [A confirmation of the caps left watts out](confirmation-left-watts-out.md)
- [A copy of an agent shut its node out](copy-of-an-agent.md)
- [A crash was taken for a bad configuration](crash-exit-code.md)
- [A death during a move left only a restore](death-during-a-move.md)
- [An agent crashed as it enrolled again](enrolling-again-crashed.md)
- [A floor that the agent had not ordered was taken for an exchange](floor-taken-for-an-exchange.md)
- [A restart forgets that failed cards are at their floors](floored-cards-forgotten-at-restart.md)
- [Three gaps in the listing of nodes that a restore forgot](forgotten-node-three-gaps.md)
- [Former members ran as a second cluster](former-members-ran-as-a-second-cluster.md)
- [Four ways in which a Kueue workload never ran](four-kueue-workloads-that-never-ran.md)
- [What can still keep a card above its floor](frozen-agent-and-guard.md)
- [Gaps that fixes left](gaps-that-fixes-left.md)
- [The guard's and the backstop's memory was not locked](guard-memory-not-locked.md)
- [A node with no guard kept its watts, and a guard with no directory lived on](guardless-node.md)
- [Jobs starved the guard](jobs-starved-the-guard.md)
- [A workload was passed, and its pod landed where there were no watts](kueue-pod-landed-without-watts.md)
- [A pod that replaced another landed on a spent rack](kueue-replacement-lands-on-a-spent-rack.md)
- [A workload was steered where its pods could not run](kueue-steered-where-no-pod-could-run.md)
- [A workload that was too large kept Kueue's quota](kueue-too-large.md)
- [A workload that fits only across feeders never starts](kueue-wide-workload-never-starts.md)
- [A revoked token could run `trust-disk` after a power cut](last-revocation-was-not-known.md)
- [The level ran away while a guard was silent](level-beside-a-silent-guard.md)
- [A live giant had no witnesses, and was restarted for a sound node](live-giant-had-no-witnesses.md)
- [A moved controller had a twin, and anybody could say where a controller was](moved-controller-had-a-twin.md)
- [MPI needed the node's C library in its image, and the agent's file in its place](mpi-needed-the-nodes-program-and-library.md)
- [MPICH ran one rank, and the job was done](mpich-ran-one-rank.md)
- [A new node waited for ever beside a failed card](newcomer-beside-a-failed-card.md)
- [A job that took every process id broke the cap and killed other jobs](no-process-ids.md)
- [A node that was given the new controllers early never found them](node-given-new-controllers-early.md)
- [Pods missed the gate while the check restarted](pods-missed-the-gate-while-the-check-restarted.md)
- [A race of adopted and submitted jobs lost an agent, and no log said so](race-lost-an-agent.md)
- [A refused calibration left its peak reserved](refused-calibration-kept-its-peak.md)
- [A refused agent had already killed the node's jobs](refused-enrolment.md)
- [A change of membership was refused and made all the same](refused-removal-was-made.md)
- [`trust-disk` said that a controller went on, which had refused](refused-trust-was-reported-as-given.md)
- [A live node could be removed](removing-a-live-node.md)
- [Replacing the controllers lost the history](replacing-controllers-lost-the-history.md)
- [A restore overlooked a node that was newer than its backup](restore-forgot-a-node.md)
- [A restore revived a revoked token](restore-revived-token.md)
- [A restore stopped for every node that was newer than its backup](restore-stopped-for-a-newer-node.md)
- [A restore trusted what its backup said](restore-trusted-its-backup.md)
- [A restore believed what the backup said of its nodes](restore-unheard-nodes.md)
- [A node that was revoked before it checked in](revoked-before-checking-in.md)
- [A revoked operator.token could trust an empty disk](revoked-first-token-trusted-a-disk.md)
- [A revoked token trusted a disk while those that knew were silent](revoked-token-trusted-beside-a-silent-controller.md)
- [A job was done though the worker that `splay rsh` started was lost](rsh-called-a-lost-worker-done.md)
- [A second `splay unlimit` told the controllers nothing](second-unlimit-told-nobody.md)
- [A lagging controller seconded a revoked token](seconded-token-was-revoked.md)
- [Sessions, sign-ins and the late signal, under a tester](sessions-and-sign-ins-under-a-tester.md)
- [A Slurm job that was cancelled came back and ran](slurm-cancelled-job-ran.md)
- [splay's drains mixed with Slurm's own](slurm-drains.md)
- [Slurm's jobs took the wrong number of licences](slurm-licence-counts.md)
- [Stopping the service took `--no-requeue` from a job](slurm-no-requeue-was-lost.md)
- [A job that the operator let through was requeued](slurm-opened-gate-requeued.md)
- [A closed or stalled log stopped the guard](stalled-log.md)
- [Three plain stores did not work](three-plain-stores-did-not-work.md)
- [An operator's own token could not end the wait of an empty disk](trust-disk-with-a-named-token.md)
- [A wide workload of unequal pods was called too large](unequal-pods-were-called-too-large.md)
- [`splay unlimit` relied on a hung agent in the shadow](unlimit-relied-on-a-hung-agent.md)
- [A node that has not reported after a restore may be at its peak](unreported-node-after-a-restore.md)
- [Peaks that the cap did not cover](unreserved-peaks.md)
- [`up` lost jobs, left them running, or did not start again](up-lost-jobs.md)
- [An upgrade beside a dead controller and a cut link leaves a learner](upgrade-beside-a-cut-link.md)
- [The check before an upgrade missed a link that lost only UDP](upgrade-check-missed-udp.md)
- [What the waits for stalled cards and for room broke](what-the-waits-for-stalled-cards-broke.md)
- [splay lost track of whose limit a card had](whose-limit.md)

## test/faults

- [A frozen sensor passed for a hang](a-frozen-sensor-passed-for-a-hang.md)
- [A store whose meter was shown late was called disobedient](a-late-meter-was-called-disobedient.md)
- [A meter that read a little low held the feed over the cap](a-low-meter-held-the-feed-over-the-cap.md)
- [A low meter was forgotten in a cut, and beside a failed sensor](a-low-meter-was-forgotten.md)
- [A moment of standby ran a store flat](a-moment-of-standby-ran-a-store-flat.md)
- [A new agent lent a floor that its guard was burning](a-new-agent-lent-a-floor-that-its-guard-burnt.md)
- [A new leader gave up a sound job](a-new-leader-gave-up-a-sound-job.md)
- [A new machine got the watts of one that a restore had forgotten](a-newcomer-got-the-watts-of-a-forgotten-machine.md)
- [A returning node lost its least draws beneath a rack](a-returning-node-lost-its-least-draws-beneath-a-rack.md)
- [A step of the clock killed jobs for a later curtailment, and dated others in the future](a-step-of-the-clock-left-dates-behind.md)
- [A store that did nothing was counted on, and one that was short of charge stepped the feed](a-store-that-did-nothing-was-counted-on.md)
- [A store took the feed over the cap](a-store-took-the-feed-over-the-cap.md)
- [A stuck job hid another's hang](a-stuck-job-hid-anothers-hang.md)
- [A task kept witnesses that its cluster did not know](a-task-kept-witnesses-that-its-cluster-did-not-know.md)
- [A task that never started lit ballast on a lent floor](a-task-that-never-started-lit-ballast-on-a-lent-floor.md)
- [A task that waited for the corridor was forgotten by the next agent](a-waiting-task-was-forgotten-by-the-next-agent.md)
- [Agents that died in a ramp passed a grid's limit](agents-that-die-in-a-ramp-pass-a-grids-limit.md)
- [An idle site's store stayed in doubt after standby](an-idle-sites-store-stayed-in-doubt.md)
- [A tight cap hid the jobs' swings, and one job started a minute](cap-hid-the-swings.md)
- [A curtailment was answered before the nodes knew of it](curtailment-answered-before-the-nodes-knew.md)
- [A cut behind an unconfirmed first cap gets no room for tests](cut-behind-a-first-cap.md)
- [A cut was confirmed before failed cards were counted](cut-confirmed-before-failed-cards-were-noted.md)
- [A cut was in force beside stalled cards, in four more ways](cut-in-force-beside-stalled-cards-in-four-ways.md)
- [A cut waited for good beside sensors that read low](cut-waited-beside-sensors-that-read-low.md)
- [A quick job's exchanges passed for one long burst of work](exchanges-passed-for-one-long-burst.md)
- [A cap stayed "in force" beside failed cards and another feeder's silent node](failed-cards-and-another-feeders-silent-node.md)
- [A silent failed card's watts were lent as its feeder began to rest](failed-cards-watts-lent-as-a-feeder-begins-to-rest.md)
- [Five tests that had been eased or deleted](five-eased-tests.md)
- [A floor rose past the cap beside cards that ignore their limits](floors-rose-beside-failed-cards.md)
- [During a restore a floor rose into the watts of a node that had not reported](floors-rose-into-unreported-peaks.md)
- [Former members ran as a second cluster](former-members-ran-as-a-second-cluster.md)
- [A cut was "in force" while a store's order held the feed over it](in-force-beside-a-stores-order.md)
- [Late readings cast doubt on an honest meter](late-readings-cast-doubt-on-an-honest-meter.md)
- [A node that kept losing a job was given it until it failed](lost-job-went-back-to-its-node.md)
- [A node that borrowed for minutes passed its part of the rating](rating-drifted.md)
- [Running time was wrong across a reboot, a loss or a late start](running-time-across-a-reboot.md)
- [The fault search lifted a tight swing budget so that its jobs would finish](search-lifted-the-budget.md)
- [A small source held jobs back while it was down](small-source-that-is-down.md)
- [A tight budget held a feeder's jobs at their floors for ever](stuck-at-the-floor.md)
- [Three plain stores did not work](three-plain-stores-did-not-work.md)

## test/manual

- [The manual said that a warning pages](alert-listed-as-paging.md)

## tools/gigawatt

- [Each new leader began the wait for a dead node's task again](each-new-leader-began-the-wait-again.md)

## with no test named

- [A floor rose past a limit](a-floor-rose-past-a-limit.md)
- [Open: a job that had grown stayed under the least level](a-grown-job-stayed-under-the-least-level.md)
- [A Kueue Job that grew was counted twice, and stopped the queue](a-grown-kueue-job-was-counted-twice.md)
- [A level that chased very quick jobs](a-level-that-chased-quick-jobs.md)
- [A node's meter that was steadily too high was shown as frozen](a-steady-high-meter-was-shown-as-frozen.md)
- [A test waited too soon for Kueue's resources](a-test-waited-too-soon-for-kueues-resources.md)
- [A workload that only just fitted was called too large](a-tight-packing-was-called-too-large.md)
- [Ambiguous logs were read one way, and the answer given as a fact](ambiguous-logs-were-read-one-way.md)
- [A checkpoint ignored a shorter span](checkpoint-ignored-a-shorter-span.md)
- [`splay.checkpoint` raised on a deadline that had passed](checkpoint-past-its-deadline.md)
- [Damaged files went unexplained](damage-went-unexplained.md)
- [The hook for DDP averaged over the wrong ranks](ddp-hook-wrong-group.md)
- [Faults at the system's limits](faults-at-the-systems-limits.md)
- [The dashboard's tests failed in Firefox 140](firefox-140.md)
- [A late rank of a gang that began during an upgrade passed the limit](gang-across-an-upgrade.md)
- [A gang's bill is short during an upgrade (open)](gang-bill-short-during-an-upgrade.md)
- [The holds could not tell their own jobs from others](holds-count-wrongly.md)
- [A call of the hook from a signal handler hung the job](hook-in-a-signal-handler.md)
- [The Python hook swallowed what a signal handler raised](hook-swallowed-exception.md)
- [Irregular jobs stayed slow under a cap that did not bind](jobs-left-slow.md)
- [`cancel --now` killed nothing under an old agent](kill-under-an-old-agent.md)
- [Searches by label put cards at the floor](label-searches.md)
- [An `enrol` token can make up nodes](made-up-nodes.md)
- [The new Kueue check passed a workload with no watts on the controllers of 18f9e967](new-check-old-controllers-topology.md)
- [A job from before an upgrade outlives its time limit after a restore](old-job-outlives-its-limit.md)
- [Jobs get the old release's wrong outcomes until an upgrade ends](old-outcomes-until-an-upgrade-ends.md)
- [Under a rating of minutes, a lasting overdraw never paged](paging-a-long-rating.md)
- [Plain use passed a grid's limit on a sealed site](plain-use-passed-a-grids-limit.md)
- [The Python client hung up on a slow refusal](python-hung-up-on-a-slow-refusal.md)
- [Python's `wait` outlasted its timeout in an outage](pythons-wait-outlasted-its-timeout.md)
- [The manual's restore could not read the backup](restore-could-not-read-the-backup.md)
- [The servers kept a second set of rules for 064e19d](rules-for-064e19d-were-a-second-copy.md)
- [Two gaps beside the failed accelerators of silent nodes](silent-nodes-and-cuts.md)
- [A change of a Slurm array gave all its tasks the Comment of one](slurm-array-lost-its-comments.md)
- [A job is sized by the largest node, though that is busy](slurm-busy-large-node.md)
- [A change to a waiting job left it too few licences](slurm-change-hid-nodes.md)
- [The hold closed the wrong nodes, and let licences cross to other caps](slurm-closed-nodes.md)
- [A job that a constraint kept off the largest node got too few licences](slurm-constrained-jobs.md)
- [A job that lacked a node kept another partition idle](slurm-job-that-lacks-nodes.md)
- [Lowering a waiting job's Gres left it the wrong licences](slurm-lowered-gres.md)
- [A job with no accelerators gets no opening](slurm-no-opening-without-licences.md)
- [The plugin's notes of a job's tasks did not follow its changes](slurm-notes-follow-changes.md)
- [A partition's limits spread a Slurm job beyond its licences](slurm-partition-spread-a-job.md)
- [An urgent job could not preempt on a closed node](slurm-preemption-on-a-closed-node.md)
- [The hold stopped Slurm's preemption](slurm-preemption.md)
- [Small jobs starve a large one behind a job that lacks nodes](slurm-second-in-line.md)
- [A running job keeps licences for accelerators that it did not get](slurm-surplus-licences.md)
- [A job on one large node got the licences of two](slurm-unequal-nodes.md)
- [A Slurm job waited for the licences of nodes that it could not use](slurm-unusable-nodes-were-counted.md)
- [A stale backup passed over the controllers of the last release](stale-backup-during-an-upgrade.md)
- [A stale backup could prefer a deposed leader's log during an upgrade](stale-backup-took-a-deposed-leader.md)
- [A stale backup was of a controller from before a restore](stale-backup-took-a-leftover.md)
- [In an outage the dashboard showed headroom where there was none](the-dashboard-showed-false-headroom.md)
- [The search of limits lost a false "met"](the-search-of-limits-lost-a-false-met.md)
- [Urgent jobs and old jobs lost their turns](turns-in-the-queue.md)
- [Two recipes of the manual failed](two-recipes-of-the-manual-failed.md)
- [Cards that nothing is in charge of](unattended-cards.md)
- [A node's report waited for the upgrade](ungoverned-peak-delayed-a-report.md)
- [No job burnt ballast during an upgrade](upgrade-dropped-ballast.md)
- [A new agent could not report to the controllers of c5e4e74](upgrade-hid-bad-cards.md)
- [The way back to 18f9e967 locked out the nodes of a cluster with no era](way-back-locked-out-old-nodes.md)
- [Where guarantees met spares, restarts, processors and updates](where-guarantees-met-other-features.md)
