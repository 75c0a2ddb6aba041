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
