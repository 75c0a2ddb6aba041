# Jobs from images

## The problem

Nearly every training job ships as an image, and splay's queue could not run one. A tester (a model) who tried 0.5.0 as a customer wrapped the runtimes by hand. Podman took 63 s cold and 14 s warm for a PyTorch job on two nodes. Under Apptainer a stop killed the image's mount, and the job ended with 135 in three runs of three. Apptainer also refuses the default `@private` accounts, which have no entry in the user database.

| runtime, as that tester found it | result |
|---|---|
| runc 1.1.5 | It runs a bundle in 0.08 s. |
| Podman 4.3.1 | It runs, but keeps a store and a monitor of its own. |
| Apptainer 1.4.5 | It needs an account with a name. |
| crun 1.8.1 | It refuses a machine with both versions of cgroups. |
| enroot | It is in neither Debian nor conda-forge. |

## What was built

A `driver` decides what a command sees, and nothing else. The supervisor stays outside, and the command is its child under either driver. So no line of the stops, the limits, the logs or the hook knows of containers. The seam landed first, with the runner's tests unchanged.

**The container has only a mount namespace.** With its own process ids the command would be process 1. It would ignore a SIGTERM for which it has no handler, and its exit would kill a helper that is still saving. The accelerators' driver also names processes by the node's ids.

**runc is given no cgroup to manage.** Left to itself it makes groups, enables controllers from the root down, and replaces the filter of devices on the group that it is given. The first needs a `runc delete` that a crash can miss, and the others would undo splay's own containment. So it is shown the cgroups read-only, and is run with `--rootless true`, which lets it go on without them. The risk is that later releases of runc warn of a container with neither a cgroup nor its own process ids, and may come to refuse one.

**Nothing is left to clear up.** The overlay, the bundle and runc's state are in memory, in a mount namespace that ends with the task. What a job writes outside its mounts is therefore in memory too, and cannot fill the disk that holds the agent's records. The price is that a large `pip install` takes memory.

**Mounts.** runc follows paths as root. It also makes the working directory and each mount's target as root, and those can lie in a directory of the node that the user may not write. So a source is opened once with the job's rights, and that file is checked and bound. It stays read-only until `runc create` has finished, and the working directory is then entered again with the job's rights. A mount leaves out the file systems inside its source, since each would need the same treatment.

**Libraries.** `oras-go` pulls. `go-containerregistry` was the first guess, but it falls back on plain HTTP by itself for any private address, which would send a user's password in the clear, and it brings in Docker's command line. Docker's `go-archive` unpacks, through an `os.Root`. The CDI's own library edits the configuration.

**The cache keeps layers, not flattened images.** One tree for each image is simpler, but a researcher's new top layer would then pull gigabytes again. Each layer is unpacked onto an overlay of those below, as containerd does. Layers are shared only within a repository, or else anybody who learnt a private layer's digest could list it in a manifest of their own. A task's warden holds a lock on its image, so the cache needs no agent to know what is in use.

**A node pins the digest, not a controller.** Resolving at the submission would refuse a wrong name at once, and would give an array one digest. But the controllers would then need a route to every registry, and would call hosts that users name. The pin is also the proof of access: it is made with the user's own login even if the name has a digest. A pinned job therefore restarts from the cache while its registry is down.

**No watts during a pull.** The first version pulled inside the task's start, as a prolog runs. On a sealed site a task is started only once the corridor has risen for it, so its accelerators would have burnt ballast for the whole pull. Now the controllers mark a new attempt's tasks, the agent hides marked tasks from all its power logic, and the last node's word takes the marks off. That costs one more entry of the log for each node. An attempt on mostly the same nodes as the last skips it, so that a giant's restart is no slower.

**Turns.** The leader lets 64 nodes call a registry at once for each user. The turns are in its memory, since a wrong count costs only load on the registry.

**Spares pull ahead.** A spare that pulled only when it was needed would add 19 s or more to a restart with the PyTorch image below. A field in the spare's assignment would have put an entry in the log and a change on the lease plane, for what only fills a cache. So the leader tells each spare every 2 s, on the connection that carries logs, and an order that is not repeated lapses. A spare takes its turn like any node, but only after the job's own nodes have pulled. The test restarts a gang onto its spare while the registry refuses everything.

**A bad image is no evidence against a node.** A run of quick failures of two users sets a node aside, and a missing image fails quickly. The node therefore names the image's fault to the controllers, which also gives the job its reason. Ignoring such failures altogether [let one node swallow the queue](bugs/a-node-that-could-pull-nothing-swallowed-the-queue.md).

## Figures

These are of real processes on three shared cores, with one controller, one node with simulated accelerators, and Debian's `docker-registry` with a password on loopback. All files were in memory. splay's times run from `splay submit` until the command has written a file, and Podman's from `podman run`, so Podman's have no scheduler in them.

| start | runs | splay | Podman 4.3.1, with runc and overlays |
|---|---|---|---|
| no image | 9 | 136 ms (126 to 181) | |
| busybox, cached | 9 | 230 ms (224 to 271) | 120 ms (111 to 125, in 8 runs) |
| busybox, cold | 2 | 325 and 350 ms | 271 ms, in one run |
| PyTorch, 1.7 GiB from 0.5 GiB of gzip, cached | 3 | 258, 285 and 317 ms | 110, 115 and 117 ms |
| the same, cold | 3 | 19, 22 and 107 s | 33, 34 and 39 s |

The cold start of 107 s ran beside a compiler that filled the three cores. A pull runs at a niceness of 10, so on a busy node it gives way to jobs, as it is meant to. The other cold runs met some such load too. A cached image adds 0.1 to 0.2 s, which includes asking the registry whether the user may have it. The same PyTorch job in CI, with two pulls, a preemption and an agent's restart, takes 41 s on those cores.

On a sealed site of one simulated node with eight accelerators, the corridor stayed at the idle 2.4 kW through 14 s of a pull that hung. For a job with no image, its top had risen to 5.4 kW by then.

The runner's tests of images pass with runc 1.1.5 and 1.4.1, both where the machine has both versions of cgroups and where only version 2 is mounted. That machine's version 2 had no controllers.

## Not done

- No real accelerator or NVIDIA's own CDI file has been tried, and no registry with TLS or a token service but the tests' own.
- Placement ignores which nodes have an image, or may pull it. Backfill does not allow for a pull, so a job with a cold image can delay the front of the queue by as long as that takes.
- A job keeps its admission under the cap while it pulls, and the pace of starts counts it from its placement. It is granted no watts, so running jobs use them. To give the admission up too would let small jobs take it during each pull, and a wide job might then never start.
- The CDI's hooks for after a container's end are not run.
- The simulator plays no pulls, so the marks are in a search of their own, and not in the mixed searches.

## The rules in full

The manual gives only what a reader needs in order to act. These are the rules of 0.6.0 with their special cases.

- The first node to start the job resolves the tag. All ranks and attempts then run that digest, which `splay describe` shows. Each job of an array resolves the tag for itself, so name a digest, as in `REPOSITORY@sha256:...`, if the tag may move meanwhile. A job is `running` while its nodes pull, but its time limit and its bill begin with its command. Meanwhile it keeps its nodes and its admission under the cap, so other jobs may wait for those.
- A spare pulls the image once the job has begun, and keeps it. A restart onto any other new node waits for its pull, and may hold the job's watts meanwhile.
- A node keeps unpacked layers, and removes the image that was used longest ago when it needs room. It never removes one that a task is using. Images of one repository share the layers that they begin with. A node pulls one image at a time, so a slow pull delays the others there, for up to two hours.
- No node is set aside for failing to get images, so look for such failures in `splay jobs`. After three on one node, each user whose job fails there keeps off it for ten minutes, or until a job with an image succeeds there.
