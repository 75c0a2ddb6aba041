# Shells, ports and MPI go through the task's supervisor

## The problem

An independent tester (a model) used 8071972e as a training cluster for a week's work.

- There was no shell, no way into a running job, and no way to a port. Jupyter ran, but needed the tester's own route to the node.
- Under Open MPI each node printed "rank 0 of 1", and the job was called done.
- A script for `sbatch`, given to `bash`, had its header ignored and ran on every node.

The invariant is now: **a supervisor runs only what a controller has checked and recorded, and runs it inside all that holds the task.**

## Who starts the command

| option | what it loses |
|---|---|
| The agent joins the task's cgroup and forks | It does not have the job's variables or secrets, which are kept off the disk. The hook, the stop and the limits without cgroups all go by descent from the supervisor, so the command would escape them. |
| `runc exec` for images, and another way for the bare node | Two mechanisms. runc's state is in a mount namespace that nothing holds once the task has started. |
| An `sshd` in each task | It needs keys, ports, a route to the node, and an account with a name. |
| **The supervisor forks it** | Chosen. One function joins the enclosure and two namespaces for both drivers. |

The first three were ruled out on paper. A test compares a task with a command that has entered it: ids, umask, directory, cgroup, resource limits, namespaces, capabilities and variables are equal, on the bare node and in an image.

The first plan was to enter the namespaces that the command has now. But a job may move to a user namespace with mounts of its own choice, and a session that joined those from outside could fool a setuid program. So the supervisor opens the namespaces before the job's program has run.

The terminal is opened by the child, once it has the job's account and files. One from the node has no name in an image, and tmux needs one.

The supervisor first made its socket once the command had begun. A test that removes a running task's directory then failed at times, and hung in its clean-up. The socket is now made before the start.

## The link

| option | what it loses |
|---|---|
| SSH from the client to the supervisor, tunnelled | The controller could not see what it records. Each byte would be encrypted twice. |
| A stream of the API in both directions | Every call has a deadline and a weight, and a read holds a share of the processors. A session of days fits none of those. |
| **An upgraded request with frames of its own** | Chosen. It has eight kinds of frame, and TCP is its flow control. |

The controller writes the first frame, and only after the client has confirmed the upgrade. So a client can try another controller after any failure, and never runs a command twice.

A forwarded connection is a session of its own, so one that stalls holds up no other. A browser makes dozens, so a controller records one token's use of one port once in ten minutes. The supervisor connects only to a socket that one of the task's processes holds. Without that test, anybody with a job on the node could have reached any port there as root.

## What it costs the leases

The agent relays on its one processor, so each relay has a pace. These are real processes, with a controller, two agents and all clients on three cores of a busy machine. Each time is the median of 20 calls or 200 keystrokes, in one run.

| beside | agent's processor | controller's | `splay exec -- true` | a change through the log | a keystroke and its echo |
|---|---|---|---|---|---|
| nothing | | | 59 ms | 27 ms | 1.3 ms |
| 8 sessions of `cat /dev/zero` | 9% | 11% | 97 ms | 29 ms | 37 ms |
| 8 sessions that print single bytes | 8% | 14% | 72 ms | 27 ms | 10 ms |

No lease lapsed. A call that does nothing takes 27 ms, most of it the start of the program. One session moved 15 MiB a second. A frame counts for at least 8 KiB, since single bytes would otherwise cost as much as the agent has.

## MPI

`mpirun` must start its daemon on the other nodes, and a job has no token.

| option | what it loses |
|---|---|
| A token for each job, in its environment | A new kind of credential that can leak, and the controllers' addresses and certificate in every image. |
| PMIx in the agent, as Slurm has | A C library in the process that renews the lease. |
| Sessions that stay attached, as under `ssh` | A restart of any controller or agent would end every MPI job. |
| **The node asks, with its own token, for a detached command** | Chosen. The agent knows the caller's job from its process. A node may do this only in an MPI job that it runs. |

A command that is only detached has a fault of its own: if the daemon is not found, `mpirun` waits for ever. So the launcher watches for five minutes and reports an exit, but takes a lost link for success. The test kills the controller and both agents between two all-reduces.

The other ranks' tasks run `sleep`. When rank 0 succeeds they are stopped, and whatever they report counts as done. Their supervisors signal nothing but that `sleep`, because Open MPI's daemon kills its processes on SIGTERM, which would cut short the time that `--signal` gives them.

The first tests failed in 2 runs of 61, because two of Open MPI's daemons on one machine raced to make the same temporary directory. With one each, 112 runs of 112 passed.

A shell's job is an MPI job whose rank 0 waits too. That gave it several nodes and its end for nothing. Idleness counts processor time as well as traffic, or a run in a detached tmux would be ended.

## What each rank uses

`splay top` and the job's page needed watts, limits, utilisation and memory by accelerator. The telemetry has only a job's watts. To add the rest would cost every heartbeat of 125,000 nodes, for figures that are seldom looked at. So a controller asks the nodes when somebody looks, 64 at a time, on the connections that carry logs.

A node has one look at its cards under way at the most, and keeps it for half a second. So readers cannot crowd the guard out of the driver, and a hung card holds one thread. It was tested against the stand-in for the driver.

A link from `splay dashboard` could read no job's output, and a test holds it to that. Links are passed around, so the output and the button come only with `--manage`.

## What is left

- A session ends with its agent or its controller. It is not resumed.
- Only rank 0 is watched for idleness.
- Open MPI 5's variables are set and were not tried. Nor was MPICH, or a real network. From an image, only the launch on another node was tested.
- The Python client has no sessions.

## The rules in full

The manual gives only what a reader needs in order to act. These are the rules of 0.6.0 with their special cases.

- The job ends when that shell exits. It also ends after an hour in which its first node has had no typing, no output to you, no forwarded traffic, and under a twentieth of a processor's work. `--idle` changes that span.
- The command has the task's account, directory, variables, secrets, limits, accelerators and image. It gets a terminal if your input and output are one, and splay exits with its code. With no terminal, splay first waits until nothing holds the command's output open, so redirect that of a program which is to stay in the background. The command ends with the task. Its output does not go to the job's log, and secrets in it are not masked.
