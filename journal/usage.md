# Usage for a period

## The problem

`splay energy` gave each user's total since the founding. A bill needs a period and a project, and the jobs' records cannot give either:
they hold one sum of energy for all attempts, lose their labels after 50,000 later jobs, and are forgotten after 250,000.

## Options

Only the last was built. The sizes of the others are estimates.

| option | why not |
|---|---|
| Sum the jobs' records when asked | Wrong at a period's edges, and silently short once records are gone. |
| Leave it to Prometheus | Labels as series are unbounded, and a counter that is scraped from a changing leader is no bill. |
| A row for each hour, user and set of labels | One label that differs for every job, such as a run's id, makes 3,000 rows an hour on a site of 3,000 jobs. 200,000 rows would last under three days. |
| Hours for a while, then days | Two resolutions, and a month in local time stops being exact without warning. |
| **A row for each day, user and single label, holding its hours** | Chosen. The key is stored once a day. Limits on one user's names and values for a day keep a wild label from using up the rest. It cannot group by two labels at once. |

With 200 users busy at every hour and two labels each, 64 MiB holds 221 days and adds 39 MB to a snapshot. A report on all of it takes 53 ms, on a clone and away from the controller's loop (`BenchmarkUsage`).

## A wrong guess

The first version charged a job's whole size until its last task ended. A test that integrates the site's count of used accelerators over random histories found it 2 to 51% over:
a gang that waits for one silent node has long given the rest back. Each task's time is now entered as that task ends, and the two sums agree to the millisecond.
