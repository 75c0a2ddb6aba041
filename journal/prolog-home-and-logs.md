# Health checks hold a task's end back, and a job gets a home, its program and its logs

A researcher (a model) who tried splay found no prolog, a `HOME` that Jupyter crashed on, logs one node at a time, and that the manual's own `torchrun` line ended with 127. The options below were weighed by reasoning, and only the chosen ones were built.

## The prolog and the epilog

**Invariant.** No command begins unless its prolog has passed. A task's end, which frees its accelerators, is not reported until its epilog has run and any failure has set the node aside.

| question | options, and the choice |
|---|---|
| Who runs them? | The supervisor outlives the agent, but it is launched only once the gang is released, so a slow prolog would use up the start's window. The agent runs them instead, as it readies the task, with the mechanism of the fencing command. A record beside the task makes the next agent finish the epilog. |
| How is the node set aside? | A new state in the task's report would have had to carry both outcomes, since a task can succeed on a node that then fails, and has no room for the script's words. So the node calls the API first, and reports the end afterwards. That needs no stored field. |
| What does a failed prolog cost the job? | As a loss, a job would fail on its sixth bad node, and one rack has eighteen. So the node counts as unfit, which is unbounded. The price is that a prolog which fails for one job's sake sets node after node aside, for 30 s each at first. |
| And a failed epilog, after the task has failed? | Here the job has run and may be the cause, so it is a loss: no retry is used, and it is bounded. |
| Is a job that is cancelled in its prolog a loss? | It would have been, once the prolog had taken 3 s, and three such cancellations would have set a sound node aside. Its end is dated at the prolog's start. |

A slow epilog has a cost: a rank's failure reaches its peers only after it.

## The program

| option | why not |
|---|---|
| Pass the whole environment, as Slurm does | It stores every secret of the shell in the log and in each backup. |
| Pass the whole `PATH` | A laptop's would hide the nodes' programs from jobs that work today. An array may take 4 MiB, which is 838 bytes for each of 5,000 jobs, and a `PATH` that modules have built is longer. |

So only the directories of the command's program and of `python3` are passed, and they come before the node's own. The second covers a script that calls `torchrun`.

## The home

A directory for each task would be clean, but every job would fetch its models and compile its kernels again. Each account gets one that lasts. It lies beside the agent's data directory, which jobs must not enter, and not under `/tmp`, where another user could put a link in its place.

## The log file

The task opens the file itself, with its own rights, just before it becomes the command. To keep a copy for `splay logs` too, the supervisor would have to write to the file, and a file server that hangs would then hold up a process that keeps the task's deadlines. So the output goes to one or the other, as in Slurm.

## What an independent tester (a model) found

| fault | mend |
|---|---|
| A rank hung on a bad node, its peer failed, and the job paid for it although that node failed its epilog. | A rank that is stopped there counts as lost too. One that is stopped for the time limit does not, or a job that wedges its cards would run out its limit six times. The node tells the two apart by how long the rank ran. |
| After a failed prolog, the node took jobs until its epilog had ended. | It is set aside first. |
| `homes: /scratch` changed that directory's mode from 1777 to 0711. | One that exists is only checked. |
| An agent or a calibration that made `/var/lib/splay` closed it to jobs, which then had no home. | Only the data directory is closed. |
| With a program from conda and Python from a virtual environment, the job got conda's Python. | The two keep the shell's order, and always come before the agent's. |
| One command with one `--key` was "a different job" from a shell with another `PATH`, or after the command line was upgraded. | The API looks again without `SPLAY_PATH`. To leave it out of the digest would have made old and new controllers apply one log differently. |
