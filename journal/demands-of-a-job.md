# `--cpus 4000 --mem 900T` was accepted and placed

## The problem

Processors and memory were only limits on a task. Nodes did not say what they had, a job needed at least one accelerator, and nobody could name a node to use or avoid.

## The invariant

A job is given a place exactly if some set of nodes meets all of its demands, and the place is such a set. That holds of an empty site for a submission, of the site as it is for the search, and of any proposed start for the applier.
A seeded search compares all three with an oracle that tries every subset of up to eight nodes. A second runs such jobs beside endless ones and streams of small ones, and requires each to start. Eight planted bugs are caught.

## Decisions

| question | choice | why not the other |
|---|---|---|
| A stored job has `--cpus 4000`. | A stored flag says whether the figures are requests, and older jobs lack it. | To read them as requests would fail jobs that were accepted, and replay old logs to other states. The flag is left out of the idempotency digest, so a retry across the end of an upgrade is the same job. |
| A node reports nothing. | It takes any job that has accelerators. | To count it as having nothing would stop every job with `--mem` during an upgrade. |
| A job gives neither flag. | It reserves nothing. | A share for each accelerator would change where every existing job fits. |
| A job has no accelerator. | It reserves at least one processor. | At `--cpus 0.01`, a node's assignment would outgrow a datagram. The processor is no limit, so such a job also runs where cgroups lack the controller. |
| `--nodelist` is shorter than the job. | All of them, and others, as `sbatch` does. | |
| `--segment` counts nodes. | As in Slurm. | The customer's sketch counted accelerators. |

Memory is reported in whole GiB, so that like machines stay one class.

## What the search found

- A user's use counted only accelerators, so a stream of jobs with none always had the first turn, and starved a preemptible gang of memory. Such a task now counts as one accelerator while it runs.
- Keeping to one leaf was judged by free accelerators alone, and could cost an NVLink domain once processors were counted.
- Where nodes of one model need different watts, a job with a short list was accepted, and then never started. Such jobs, and those that ask for domains, are now judged by their largest part on the dearest nodes. That can refuse a job that would only just have fitted.
- At seed 6,054, a job of two segments missed its only place. A leaf spanned two feeders, whose caps bound. The second attempt now takes the feeder with most watts first. That is still a greedy choice, so the search is not proved exact where a domain spans feeders whose caps bind.

## What an independent tester (a model) found

A job with no accelerator waited for "power" whenever the headroom was negative. That is so after a cut, and also for as long as watts are kept for a gang, so on a site whose cap binds, preparation waited behind training. The searches had missed it. To exempt such a job in `State.affords`, `pool.affordable` and `pool.pack` mended all three triggers, but was not kept: a task on an idle node ends that node's loan of its gap, and so does cost watts. Only one that wakes no node can be exempt. It is a known issue.

Two live runs of 332 random jobs, with all the flags, through killed and frozen leaders and restarted agents, broke no list, domain, request, hold, limit or dependency, by the jobs' own records.

## The rules in full

The manual gives only what a reader needs in order to act. These are the rules of 0.6.0 with their special cases.

- A queued job keeps its age, and the change is refused if a job like that would be. Only an operator can leave a job with no project, through the API. A running job can change only its priority. Neither changes its power priority.
- A job file is YAML or JSON, and is run with `splay submit job.yaml`. Its fields are the flags in `splay submit --help` that describe the job, with `_` in place of `-`, and `labels`, `mounts` and `secrets` for `--label`, `--mount` and `--secret`. A flag overrides the file. A `dir` is relative to the file, or after `~/` to your home, and may use your variables, such as `$USER`. A field with no value is refused, except `env` and `labels`.

## The rules in detail, as of 0.6.0

A job with `--gpus 0` reserves at least one processor on each of its `--nodes`, and goes where the fewest accelerators are free. It waits for watts only if it would wake an idle node whose unused floor other jobs count on. It passes its user's jobs that wait for their quota. It counts toward no quota, and toward its user's use as one accelerator on each node while it runs.
