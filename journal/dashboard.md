# The dashboard: signing in, and what a job's page draws

## Signing in

The controllers' certificates come from the cluster's own CA, so a link to one opens on a browser's warning page.

| option | why not |
|---|---|
| a link to a controller, with a token in it | teaches people to click through the warning and then hand over a token; the page dies with that controller |
| trusting `ca.pem` | the CA has no name constraints; right for a kiosk's profile only, and kept for that |
| plain HTTP on the controllers | tokens in the clear |
| **a gateway on loopback with a key of its own** | chosen: it reuses the client's checking and failover, and the key is worth seven calls |

With one controller of three frozen, the page stayed live and named it. With two frozen, it said stale.

## A job's phases

The first version drew a square wave from the reported period, duty and phase. The first real job, PyTorch on a CPU shared with other work, had compute phases from about 0.7 to 1.3 s. The estimator rightly never called that a rhythm, and the page was empty for the one job that a newcomer would try.

Reports come at least every 3 s, so 64 bits of 50 ms cover the gap. Each report now carries that word, and the leader joins them into 51 s for each job, in 144 bytes. The page keeps no history, and shows what happened instead of a model.

## Cost

Redrawing every panel on every answer kept the main thread busy for 355 ms a second at 30,000 jobs and 278 at 300: the cost follows the number of marks, not of jobs. Drawing a panel only when its own answer changes, asking for coherence once a second, and skipping the layout of cohorts that are out of view gave 163 and 135. The first pair is wall time under `nice` and the second thread time, so the gain is less than it looks.

## What looking at it found

- Cohorts of one job have every order parameter at 1, and filled the panel. They are left out.
- The climb from the floor at a start showed as 158% of the bound for a minute. The swing's window now begins anew once power has returned.
- At 30,000 jobs chance is about 0.02, which a linear bar does not show; and the planner calls a cohort locked at R1 = 0.09, which "in step" overstated. Hence the square-root scale and "partly in step".
- A browser test found that a panel with no telemetry was never marked stale.

## What the page costs

These were measured at or before bf03b58, and not since.

Every call that the page makes is paged or bounded, and a hidden tab makes none. Headless Chromium with no GPU, on a shared AMD EPYC machine, against simulated sites with 40 s of history:

| page | running jobs | main thread, ms a second | kB a second |
|---|---|---|---|
| site | 300 | 135 | 49 |
| site | 30,000, on 64 feeders | 163 | 89 |
| jobs | 30,000 | 23 | 19 |
| a job | 30,000 | 21 | 12 |

```sh
go test ./internal/daemon/dashboard -run '^$' -bench Pages -benchtime 10x
```

On the real processes of `splay up`, with 30,000 jobs queued and 3 minutes of history, the site's page was drawn 0.23 s after its link was opened and took 120 kB a second. The slowest of its calls in 30 s took 16 ms, by the browser's own timing.
