# Usage by month

## The problem

`splay energy` gave each user's total since the founding. A bill needs a month and a project, and the jobs' records cannot give either: they hold one sum for all attempts, and are forgotten after 250,000 later jobs.

## Options

| option | verdict |
|---|---|
| Sum the jobs' records when asked | Not built. It is wrong at a month's edges, and silently short once records are gone. |
| Leave it to Prometheus | Not built. A counter that is scraped from a changing leader is no bill. |
| A row for each day, user and label, holding its hours | Built in a07b908, and taken out. With 200 busy users and two labels each, 64 MiB held 221 days and added 39 MB to a snapshot. Users chose their own labels, so it needed limits on names and values, and anybody could charge to anything. |
| **A row for each month, user and project** | Chosen. A month of 2,000 users with three projects each is under 6,000 rows, so 500,000 last seven years. It cannot give a day, or a month in local time. |

## The invariant

For each user, the rows' joules and unmeasured time are the user's totals, and the rows' hours with those of the running tasks are the time for which accelerators were held. `TestUsageIsWhatJobsHeldAndWereBilledWhateverHappens` sums the nodes' assignments hour by hour from outside, through requeues, removed nodes, snapshots, an upgrade and restores. It requires every row to the millisecond and the joule, and catches five planted bugs.

A task's time is entered once, as it ends, with the length that its own node measured. a07b908 entered it with each bill instead, and so charged a silent node's task past the end that it later reported. A report now adds the running tasks' time, and nothing has to be taken back.

What earlier formats stored needs no migration. It is each user's total less the rows, and is shown as undated.

A gap in the measurements is known only when its task ends. Spread evenly, January's dead agent would show in February. So each job keeps its held and measured time by month, and the gap goes where they differ.

## A wrong guess

The first version entered a task's time where its metering is noted, which returns early for attempts that began before format 3. The search found at its first seed that jobs which ran through an upgrade lost their hours as they ended.

## What an independent tester (a model) found

A gang that never passed its barrier was charged for its silent node until that was removed, though no command had begun. An attempt that was never released now counts for nothing.

A job's other nodes go on being billed while one is silent, so the energy that it later brought all went to that minute. In a scripted case, half of January's energy went to February. What a month has no held time for now goes back to the months that lack it.

## The rules in full

The manual gives only what a reader needs in order to act. These are the rules of 0.6.0 with their special cases.

- A job that spans months is split between them. Wait a few minutes after midnight before you close a month. Its figures can still change by seconds as a task ends and gives its true length. They change by more if a node that was silent at midnight later says that its task had ended, or brings its energy. A task that nobody saw end counts until its node is removed or fenced, as time that was not measured. An attempt that was never let begin counts for nothing.
- In CSV, a name that a spreadsheet would take for a formula has an apostrophe before it. `-o json` prints the answer of `GetUsage`. On a private site, a user sees their own projects' usage and the site's total.
- A job is charged to the project that it names, or else to its user's default, or else to the project of their token if that names just one, or else to none. That is settled when it is submitted, and `splay update` can change it while the job is queued. `projects set --remove` and `projects delete` end the defaults that rest on them, and change no job or usage so far.
- A job of Slurm's is charged to its account, and one of Kubernetes' to its namespace. Those schedulers decide who may use which, so they need not be listed here. One that begins and ends while its agent or the controllers are down is not charged. A label that a user gives a job charges nothing.
- `upgrade`: Up to 0.3.0, splay kept only each user's total energy. `--month all` shows that as `undated`, with no GPU-hours. Jobs that run through the upgrade count from its end, with no figure for what those attempts did not measure. The energy that they had yet to be billed for counts from then too.
- `restore`: Jobs that were submitted after the backup are missing. Those that it has running count once. If one ended before the restore, it counts until the new cluster learns that, as not measured.
