# Holding a task's processes, and keeping users apart

## The problem

The supervisor knew a task by ancestry, and the agent knew its orphans by a variable in their environment. A worker that set its process title overwrote that
variable, so it outlived a killed supervisor and ran beside the next attempt. A process that forked and exited without pause was always ahead of a search
of `/proc`. And every job ran as `nobody`, so any job could read another's environment, write in its log and kill it.

## Containment

| option | verdict |
|---|---|
| a PID namespace with the supervisor as init | Not built. The kill is exact, and it worked here without root, inside a user namespace. But jobs would see process ids that differ from the host's and collide between tasks, containers and some distributions forbid it, and it gives no limits. |
| a cgroup under the agent's own | Not built for root. A group that holds processes cannot hand controllers down, so limits would need the agent moved to a leaf, and then systemd must be told where to restart it. |
| **a cgroup under `splay/` at the top** | Chosen. Limits are a few writes. |
| refusing to run without cgroups | `splay up` must work without root and in containers. |

Where there is no cgroup, the mark moved from the environment to the soft limit on file locks, which the kernel passes on and does not enforce. The supervisor also
kills its own children and their process groups first, which is quick enough for the forking process. Both are tested with and without a cgroup, and
neither holds a job that sets out to escape once its supervisor is dead.

A shell used to change directory and search `PATH` with the job's rights. It dropped variables whose names it did not like, and rewrote its own. Now a second copy
of the supervisor joins the cgroup, drops root, and becomes the command.

## Accounts

| option | verdict |
|---|---|
| refuse to start without `job_user` | Safe, but the obvious answer is one shared account. |
| `@submitter` as the default | An upgrade would turn a token named `admin` into the node's account of that name. |
| an id for each task | The next attempt could not overwrite its own checkpoint. |
| **an id for each user, from a hash of the name** | Chosen. It is the same on every node with no replicated state. A node refuses the second of two names that collide. |

Without root there is no second account. Hiding `cluster.key` from a guest would still leave it the owner's shell profile, so `splay up` runs only its owner's commands.

## Time limits after a full restart

A median of the controllers' clocks does nothing for one controller, or for two that disagree. Resuming the site clock from the log would put every later date
behind by each outage. Nodes that stayed up know the true time, but asking them needs a new message and a rule for those that lie or lag. So the limit skips
any step over 90 s that no controller saw pass, which lets a job run longer after a real outage.

The first version measured the step from the leader's last turn. A leader woken from a long freeze would then have proposed a skip, and a deposed leader's
proposals are forwarded to its successor. The step is now measured against the monotonic clock wherever a controller has lived through it.

## Limits under an agent that is not root

The agent enabled `cpu` in its own group. The kernel allows that in a group with processes, by making it the root of a threaded subtree, after which no process can enter a plain group below.
On Linux 6.1 in a virtual machine, one attempt to enable it left the group `domain threaded`, and the next task, which had no limit, could not start.

Moving only the agent as it starts would leave an earlier agent's supervisors, or the shell that ran `splay up`, in the group. So every process is moved to a leaf, and only when a job first needs a limit.
The same machine then ran jobs with `--cpus`, with `--mem` and with neither, as root and as another account.
