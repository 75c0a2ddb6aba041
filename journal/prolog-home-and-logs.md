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

## The rules in full

The manual gives only what a reader needs in order to act. These are the rules of 0.6.0 with their special cases.

- The prolog runs before each of splay's own tasks, and the epilog after the task's last process has gone. The job keeps its accelerators until the epilog ends. If it was given up while the node was silent, the node's next tasks wait for that epilog. Both run as the agent, with the variables that splay sets for the task's place, `SPLAY_USER` and `SPLAY_UID`, and none of the job's own. `CUDA_VISIBLE_DEVICES` has the node's own numbers. The epilog also gets `SPLAY_EXIT_CODE`. Several can run at once beside other jobs, and one that an agent's restart interrupts is run again.
- If either exits with an error or passes `script_timeout_s`, the node is set aside, and `splay nodes` shows everybody the end of the script's output. After a failed prolog the job is queued again, and uses no retry. After a failed epilog a task that succeeded stands, and one that failed counts as lost, which uses no retry. So does a rank that was stopped there before its time limit, since its peers may have failed because it hung.
- A script may fail because of one job. So one user's jobs keep at most a third of the open nodes aside, or one node on a small site, and never more than 256. The last open node is set aside only for a user's first failure in an hour. Any further failure sets the node aside for that user alone, and for at most a minute after a prolog. If it fails another user meanwhile, it is set aside for everybody, or for that user too if they are past their own bound. From its second failed prolog in a row a job waits from 15 s to a minute, and may leave the nodes that come back to its user's other jobs. After 1,440 of them, which take about a day, it is held until `splay release`.
- Backfill allows each job half as much again as the slowest prolog of late, or the whole `script_timeout_s` until it has seen one end.
- A job on several nodes waits for all their prologs. If that takes longer than both its time limit and a minute, the attempt counts as lost.
- Each node keeps the last 64 MiB of its task's output, for up to a week. To keep all of it, name a file, as with `--log out/%j.%n`. The output then goes there instead, except for what the file refuses. The job makes the file and its directory with its own rights, relative to its own directory or after `~/` to its home, and always appends. As in Slurm, `%j` is the job, `%A` its array, `%a` its index, `%n` the rank, `%N` the node and `%u` the user, and `%4a` pads with zeros. Give each rank its own file on NFS, which can lose lines that two nodes append at once.
