# A task has its own cards, shared memory and variables

An independent tester (a model) ran the situations of public bug reports against 8071972e. These faults were in how a task is set up. No real accelerator was used, then or for the fixes.

## Cards

Only `CUDA_VISIBLE_DEVICES` kept a job to its cards, and DeepSpeed's launcher and many scripts set that anew from 0. The kernel let a job open its neighbour's device, on a node whose containment was shown as `full`.

| option | why not |
|---|---|
| the `devices` controller of cgroups version 1 | Real sites have only version 2. |
| a private `/dev` with only the task's files | It misses any other path to the device, and must know of every device that a job may need. |
| a library for BPF | The program is 13 instructions and two for each card, and needs two system calls. |
| **a BPF filter on the task's cgroup** | Chosen. It also works where both versions are mounted. |

The filter refuses only major 195, below minor 254, so a card that was lost before the agent could ask for its number is refused too.

**A minor number is not an index.** `nvml.h` gives it a call of its own, and operators report machines on which the orders differ. The stand-in driver's now differ too.

**A driver may give no minor number.** The first version took the index, on the guess that this never happens. An independent tester (a model) found that it does under WSL, by the reports to NVIDIA's device plugin. All cards are reached through `/dev/dxg` there, so the filter hides none, and every task that counted from 0 would have used the node's first card. Such a node now keeps its own numbers and says that it lacks `devices`. The filter still goes by the index there, which can do no harm.

**CUDA numbers only the cards that it can open.** A filtered task that was given `4,5` would find no card. So it gets `0,1`, as under Slurm, whose source counts from 0 exactly when `ConstrainDevices` is in effect. UUIDs would be right with or without a filter, but many programs parse the variable as numbers. The prolog runs outside the filter and keeps the node's numbers, which a task finds in `SPLAY_NODE_GPUS`.

## Shared memory

A cancelled job left 48 MiB in a `/dev/shm` of 64 MiB, and the next user's job failed on the empty node. An epilog that deletes a user's files would hit that user's other jobs. So each task has a mount and an IPC namespace, and the kernel frees what is in them.

A plain private `/dev/shm` would hide the data sets that sites stage there, and the project's own tests run from it. So the node's directories, and root's files, are bound into the task's. That needs no setting, because tasks no longer leave anything there.

The node's later mounts reach a task only where its own are shared, as systemd makes them.

A node that can give no filter or no namespace still runs jobs, and says what it lacks. Refusing would have stopped sites at an upgrade.

## The file of `--log`

The task's output was the file itself, so `echo >/dev/stderr` opened it anew and left 2 lines of 1,002. Now the output is a pipe, which the supervisor copies.

A relay process with the job's account was ruled out on paper, since the kill at the end of the grace would take the last lines with it. But root would pass the user's quota, so the supervisor writes from one thread that has the job's file-system ids and no capabilities. The job's own process still opens the file. A job no longer gets an error from a full disk for its output, which goes to the node's log instead.

## Variables

- **`LOCAL_RANK=0`** told Lightning that a launcher had started its workers. It was still waiting after 45 s. The variable is now set only for a task of one accelerator. `RANK` and `WORLD_SIZE` stay, since scripts use them to tell their nodes apart and Lightning trains with them set. Its workers inherit `RANK`, so by its source they all take themselves for that rank until the `Trainer` is made.
- **A given `MASTER_PORT`** was shown by `describe` and replaced in silence. Such variables are now refused. Honouring them was ruled out: two jobs on a node would share the port, and a job that passes on its own environment would hang at its rendezvous.
- **`OMP_NUM_THREADS`** is the share of `--cpus` for each accelerator, and not the whole. torchrun sets 1 only if the variable is unset, so the whole would give eight workers eight times the task's processors.
