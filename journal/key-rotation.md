# Rotating the cluster's key

## The problem

One file signs the certificates and tokens, and derives every datagram key. Replacing it meant a new cluster. A lease lasts 500 ms, so no process may be without a key that its peers accept for even that long, and some machines are always down.

## Options

Only the last of each group was built.

**Where the stage is kept**

| option | why not |
|---|---|
| Send the new key through Raft | The holder of a leaked key reads the log, and every backup would hold the key. |
| Both keys in the file, the stage in the replicated state | A process that restarts does not know the stage until it has caught up, and needs a key to catch up. The old key stays on disk, so it would be accepted in that window. |
| Three files, with rolling restarts | With one of three controllers down, a restart loses the majority. |
| Each pair agrees on the newest key that both hold | It saves one copy of the file, but needs state for each peer and a guess for a silent one. A server with only the old key would stay a member, and lapse the leases of renewed nodes. |
| **Three files, read again every second** | Chosen. The file is the one truth. Neighbouring stages understand each other, and a process that is two behind can open nothing, so it is the same as one that is down. |

**Which certificate a controller shows**

| option | why not |
|---|---|
| Cross-sign the new authority | The existing authorities have a path length of 0. |
| Always the signing key's | A node that was down during the first step could not reach the API to renew. |
| **The old one, unless the client asks for another by name** | Chosen. A client that trusts one authority puts its generation in the server name, and Go's TLS picks the certificate. |

The cluster's id is carried from key to key in the authority's name. So no data directory or backup has to change, and each goes with the newest key.

## What was nearly missed

- The old key can sign any node's token. A renewal therefore needs the secret that the node enrolled with.
- A node's tasks are marked with a hash of its datagram key. The node keeps its first key for that, or its next agent would lose them.
- A Raft stream or a log reader that connected under the old key would outlive it. Streams end at each change of the file, and a node checks each request's certificate again.
- A controller that is two steps behind called a new token foreign, which is a final refusal. One that is out of touch now says `unavailable`, and the client asks another.

## What had changed when it came back

96c9c28 took the rotation out before any release had it. Three things were built meanwhile that a plain revert would have broken, and none of them made a conflict.

| since then | what a rotation would have done | what it does |
|---|---|---|
| A backup that is taken without a majority is encrypted under the key. | Dropping the key would have lost that backup. | The key file carries each earlier generation's key for backups, which opens nothing else. Telling the operator to keep old key files would have kept a leaked key around. |
| An authority is limited to the site's hosts. | The new one would have named none, so `curl` and browsers would have failed. | It inherits them, and adds the hosts by which the operator reaches the controllers. An authority with no limits is thus followed by one that has them. |
| The first operator's token names its founding. | It would have been replaced by one that names none, which the cluster refuses. | Its own claims are signed again. |

## Measured

`go test ./test/e2e -run RotatesTheKey -hitless -v`, on one busy machine with real processes and simulated accelerators: 3 controllers, 2 allocators and 24 nodes, under a cap that binds.
One controller and one allocator are down for two steps and return with the first key; one node returns in the second step and one after the third. The holders get each file 2 s apart.
Lapses are counted in the grant logs of the 22 nodes that stay up, leaving out any during a freeze of the whole machine.

| run | seconds | renewals | lapses | submissions | failed |
|---|---|---|---|---|---|
| 1 | 31 | 16,182 | 0 | 222 | 0 |
| 2 | 31 | 16,367 | 0 | 220 | 0 |
| 3 | 31 | 16,341 | 0 | 226 | 0 |

Not measured: more than 24 nodes. The pace of 500 renewals a second is a guess.

## What an independent tester (a model) found

Two rotations in a row under load, three with a leader and an agent killed at each step, and restores in and after one lost no job. Three things were wrong.

| what happened | the mend |
|---|---|
| `splay slurm-hold` kept its old token though its file had the new one, so Slurm started no job until it was restarted. The dashboard and `--follow` failed likewise. | The Go client reads its files again. |
| `splay agent renew` enrolled the node with none of its facts. A failed card counted as sound, and the node lost its model. | It only fetches a credential. |
| A stale file that was copied over the new one brought the dropped key back, and no node had a lease. | A running process refuses it. |

## A holder never goes back

**Invariant.** A controller accepts every key that is in use, and none that it has dropped. `TestRotationSearch` takes steps, with and without `--force`, copies new and old files, renews nodes and restarts controllers in a random order. It drives the real checks of the command and of the holders, but no sockets. It passed 3,000 seeds, with 28,703 steps. It catches five planted bugs, of which the first two below were the product's.

| what was wrong | the mend |
|---|---|
| A controller that restarted took a stale file. Being left out was not the whole harm: it accepted the dropped key, beside a disk with all that came after the drop. | It notes in its data directory how far it has come, and refuses to start with an older file. |
| A file was judged by the keys in use. So the files of `use`, of `add` and of before, in that order, were each taken, and the last lacked the key that had renewed the nodes. | The note has the newest key that has ever signed. |
| `drop` takes the old authority out of `ca.pem`, but a controller shows the old certificate until its copy arrives. The Python client failed meanwhile. | It asks for its authority's certificate by name, as the Go client does. `curl` and browsers cannot, and the manual says when they may take the new file. |

| other ways to survive a restart | why not |
|---|---|
| Keep a copy of the keys in the data directory, and start with that | The controller would stay up, but every image of its disk would hold the key. |
| Store the generation in the replicated state | A controller drops a key when its own file arrives, which needs no majority. |
| Take new keys only once the note is written | A full disk would keep a leaked key in use. The write is repeated every second instead. |

An allocator has no disk, and a wiped controller has no note. Either can start with an old file, but it holds nothing, and the others tell it nothing.

## What a second tester (a model) found

A rotation was given up after `use` had reached one controller. That controller then refused to start with the earlier file, and with that of a fresh rotation, and its error only advised copying the latest file. So did one that was restored with an old key beside its old note. The error now names the note, and the manual has the steps.

`curl`, browsers and the command line of 064e19d cannot use the `ca.pem` that `drop` writes until the controller has its key file. The manual replaces their copies only after that, so this meets only a program that reads the operator's own file. It stays [a known issue](../docs/reference/known-issues.md#assumptions). These mends were weighed, and none was built.

| mend | why not |
|---|---|
| `drop` leaves `ca.pem` alone, and a fourth step trims it | An operator who forgets that step sees no error, and goes on handing out the leaked authority. |
| A controller shows the new certificate from `use` on | Every `curl` with the first `ca.pem` fails from then, which is more of them and for longer. |
| `drop` tells the controllers to show the new certificate | It would mend the row for those that answer. It needs a new call and a stored fact, and the key file would no longer be the one truth. |

## The rules in full

The manual gives only what a reader needs in order to act. These are the rules of 0.6.0 with their special cases.

- A running process logs an error and keeps its keys if the file is damaged, brings back a dropped key, or lacks the newest key that has signed. A controller refuses to start with such a file, by what it has noted in `rotation.json` in its data directory. An allocator stores nothing, so one that starts with an old file serves nobody until it gets the latest.
- `splay key add site` makes a new key, which is accepted but signs nothing. Its authority is limited to the same hosts as the old one, and those by which the command reaches the controllers.
- `splay key drop site` removes the old key, and takes the old authority out of `site/ca.pem`. Any client can use that file at once. If 0.4.0 or earlier made the old key, the command tells each controller to show `curl` and browsers the new key's certificate. One that it cannot reach, or that restarts, does so once it has its copy of the key.
