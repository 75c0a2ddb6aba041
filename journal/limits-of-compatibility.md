# What cannot be mended while the last release's manual holds

[An independent checker (a model)](limits-under-challenge.md) refuted the proofs for old disks, credentials and containment, and counted a broken script as a cost and no impossibility. The project's rule is stricter: a program that follows the manual of 064e19d keeps working, unless its users gain by the break. This entry takes those rows again under that rule.

Each proof below shows that **any** mend of the whole row must refuse something that works in 064e19d, on sites where nothing is wrong. None claims more than that. Whether the break would be worth it is a judgement, which is given apart. [An independent checker (a model) found none of the six to be a limit](limits-under-challenge.md#six-proofs-from-compatibility), since a design that breaks the manual mends each. So the rows stay open.

## Two rows were narrowed

**A plain call is dated by its connection.** The TLS handshake needs the caller's answer, so the caller was there when the connection was accepted. A connection's first request now takes the place that the log had 250 ms after that, if it arrives later. The controller remembers its places for 200 s, ten a second, since it closes an unused connection after 120 s. Every call of `curl` is a first request.

| a real `curl` cuts the cap to 50 kW and gives up, a relay holds its request for 3 s, and the cap is raised to 90 kW meanwhile | the cap afterwards |
|---|---|
| before | 50 kW |
| now, through the leader or a follower | 90 kW |

The cost falls on a client that connects, waits, and only then makes its first call. If somebody changed the same thing in between, it gets `unavailable` once, which 064e19d already tells it to repeat. A later request could be dated by the one before it. That was not done, because a program that keeps its connection would be refused after every change by anybody else.

Calls by gRPC were at first dated too. An independent tester (a model) opened a channel to each of three controllers with `grpc.Dial`, raised the cap from the command line, and then cut it by gRPC. All three refused the cut, with no fault anywhere, and 064e19d made it. To connect early is how gRPC's clients work, so their calls are no longer dated. A client of plain HTTP that does so is still refused once on each connection.

**A task's dead man's switches are bounded by its supervisor's files**, at one for every four, in place of 256. That is 131,072 groups under a hard limit of 524,288. Each pipe is shrunk to one page, since the kernel charges its size to a user who may be the job's too.

## Proofs

### A restore with no wiring misses a silent newer node

In history A a node enrols after the backup and its agent stops. In B it never exists. Let no other node's agent have run since the backup. Every old controller's disk is gone, so the restored cluster has the same backup, key, commands and messages in both. The manual has `splay cap confirm WATTS` and `splay release` succeed in B with nothing more, and jobs then get the cap. So they do in A, where the node still draws its floor with no process of splay's to stop it.

A mend must therefore refuse the confirmation in B, or refuse enrolments after a backup, or keep back a reserve for ever. No reserve is enough, since A may have any number of such nodes. Refusing would stop every restore by the manual, in a disaster, and a site that wants the protection has it by giving `--wiring`.

### A plain call that a proxy holds up undoes a later change

In A a proxy takes a call, its caller gives up, and a later change is made. The proxy then connects and sends the call. In B a caller makes the same call through the same proxy after that change. The controller sees the same handshake and the same bytes at the same times, and the proxy answers any challenge alike. The manual's `curl` follows no redirect and sends no time or version. So the call is carried out in both or in neither.

To refuse it is to refuse every drain and every cut by `curl`. A cut that fails passes the utility's cap, which is worse than the bug.

### An `enrol` token poses as a node that has yet to enrol

By the manual, a new machine is given `ca.pem`, the token and a name, and then gets jobs with no further step. It has no other secret, and its address is not listed anywhere. A thief with the token runs the same agent with the same file, so the controllers see the same in both histories until the true machine calls.

A mend needs a second secret or an approval, and every installation by the manual would then stop at its first node. The secret would also travel the way that the token does, and could be stolen with it.

### A revoked token runs `trust-disk`

In both histories controller 1 goes down, and then 2 loses its disk and 3 dies. In A, 2 and 3 first revoked `operator.token`, which they must be able to do with one controller down. In B they did nothing. Let no agent be running. Controller 1 and the empty 2 now hold the same in both, and nobody else can be asked. The manual has `trust-disk 1` with `operator.token` succeed in B, so it does in A.

A mend must refuse that token whenever a controller is silent, which is the only time that the command is needed. In A the caller also vouches for a disk that is not current, which [the promises](../docs/concepts/promises.md) already exclude.

### Removed controllers return from images

In A they are imaged and removed, and later started where neither the true cluster nor any node that it has spoken to can reach them. In B there was a power cut at the moment of the images, and the controllers come back before any agent does. They hold and hear the same. In B 064e19d takes jobs with no operator, so they do in A.

A mend must make every cold start wait for the nodes or for a person. [That was built, in d922e21d](limits-under-challenge.md#what-became-of-the-designs), and it stopped the queue in ordinary maintenance.

### A new process group outlives its keepers

Take an agent in a container with no privileges and no service manager. Once every process of splay's is killed, only the kernel can kill the job's. It needs a tie from each process to one that died, which was made before that process could run, and which lasts through `fork`, `exec` and `setsid`. This proof rests on the list of such ties being complete.

| tie | why it does not serve |
|---|---|
| the parent's death signal | `fork` clears it. |
| a terminal's hang-up, or a file's signal | It reaches one session or group, which `setsid` leaves. |
| a library that wraps `setsid` | A static program or `env -i` does without it. |
| a cgroup | It kills only when some process writes to it. |
| a PID namespace, or a BPF program | The container may make neither. Where it may, [the namespace broke two of four scripts](dead-mans-switch.md). |
| seccomp, holding `setsid` until the group has a switch | It needs `no_new_privs`, which ends `sudo` in jobs, and [19 of 100,000 calls failed](dead-mans-switch.md). |
| `PTRACE_O_EXITKILL` | A process has one tracer, so `gdb` and `strace` would fail in every job, and so would `sudo`. |

The last two would work, and each fails healthy jobs that 064e19d runs.

## One of three is dead and another restarts: no proof

[The two histories](bugs/one-dead-and-one-restarted.md) look alike only if no node can be asked. On a site with running agents, witnesses would mend this row and break no procedure. It is not built.

| design | why not |
|---|---|
| Most nodes store who holds every committed entry, before a leader commits without one of those. | The nodes join the path of a commit. When a controller dies while most agents are down, the log would stop, where today it goes on. Nodes' disks can be old too, and their set changes through the very log that they witness. That is a second protocol of consensus, which needs a model and a search of its own. |
| The survivors promise each other to vote for nobody else for a minute, so a restart within it needs no witness. | The log's safety would rest on a clock for the first time, and a paused machine's clock can stand still. A boot that the operator trusts knows of no promise, which is how [the farewell](bugs/one-dead-and-one-restarted.md) lost a job. |

The row is a wait, with the nodes on their allocations, and five controllers avoid it. A mistake in either design would lose acknowledged jobs.

Witnesses could also narrow two rows above, and were not tried for them either. Nodes could store the index of the last revocation, for `trust-disk` to compare, and the number of the last enrolment, for a restore to.
