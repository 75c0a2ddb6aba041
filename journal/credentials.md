# The operator names the nodes, the founding makes the first token, and a raise needs a ticket

Four open bugs had one history: an earlier entry named the cure, and rejected it because a site's scripts would have to change. See [made-up nodes](bugs/made-up-nodes.md), [a restore overlooked a node](bugs/restore-forgot-a-node.md), [credentials across foundings](bugs/credentials-across-foundings.md) and [plain calls](bugs/plain-call-held-up-on-the-way.md). In each, the controllers were guessing at a fact that only the operator has. They now store it.

## The wiring lists the nodes

**Invariant.** On a site with a wiring, only a listed name enrols, within its rack's feeder and peak. After a restore with that wiring, every machine that the old cluster let in has either reported, or has its peak reserved and keeps the backup's jobs waiting.

`TestARestoreWithTheWiringOverlooksNoMachine` searches for a breach, with random enrolments, removals, new wirings, backups and restores beside a model of the real machines. It catches five planted bugs. `TestTheFloorOfASilentNodeThatIsNewerThanABackupIsReserved` shows it on real processes.

### The file is meant to become the whole wiring

A tree of limits with redundant feeds will need a file that names every node, and a site must not keep two such lists. So the list is already that file: `racks`, each with a `name` and `nodes` in Slurm's ranges. A rack can later gain `cords`, `limit`, `nvlink` and `leaf`, and the top level `sources` and `survive`, and today's files will keep their meaning. The command is the `splay wiring apply` of a07b908, and the stored `Wiring` and the API's `Rack` take more fields in the same way. An unknown field is refused today, so nobody can believe that a rack's `limit` is kept.

| option | why not |
|---|---|
| A plain list of names | A restore needs each unknown node's peak and feeder, and the wiring would be a second list. |
| a07b908's nested `limits` | A strict tree cannot put a node on two cords. Flat racks that name their sources can. |
| A token for each node, or an approval of each | It ends made-up nodes, but tells a restore nothing. |
| Store the names expanded | 125,000 names are over 1 MB in one entry, and a request may have 256 KiB. The ranges are stored as written, so their grammar is now part of the format. Expanding the most that is allowed, 200,000 names, took 0.11 s on a busy machine. |
| Require a wiring of every site | No existing site could add a node after the upgrade. |

### A listed node that the backup lacks gets a record

It could have been a bare sum in the Book. A record was chosen because everything that is needed exists for records already: `cap confirm` reserves the peak of one that has not reported, the backup's jobs wait for one that is unsettled, `splay nodes` shows it, and `splay nodes remove` is the operator's word that it is off. The records are made at the restore. Had `cap confirm` made them, it would have brought back each node that the operator had just removed.

A restore of a backup that has a wiring is refused without `--wiring`. To use the backup's own list would miss exactly the nodes in question.

The first design counted a node that the backup does have at the peak in its record. But its name may have passed to a larger machine since, so it now counts at the greater of that and its rack's `node_peak`. If the name has passed to a machine on another feeder, the watts are reserved under the site's cap, but on the old feeder.

Hailing stays, since a site with no wiring depends on it. A node that hails replaces its record, and is then counted at its floor.

## The founding makes the first token

The token names the era in which its cluster was founded, and the state keeps that era through restores. It still has no record, because it must work at a controller with an empty disk. Its id is still `founder`.

`found` writes it in the data directory, the one place that the service can write. If a first token lies beside the key, as when `init` and `found` ran in one directory, it is replaced, and such scripts need no change. A site that copies only the key to its controllers must copy the token back, and the refusal of `init`'s token says so. `init` still writes that token, which only simulated sites take.

| option | why not |
|---|---|
| Take `init`'s token for a day after the key is made | The hole would stay open for that day, and a site that is founded from an image would behave differently on the next. |
| Take the token of any later founding too | One that was revoked in a second founding would work in a restore of the first, and a clock that is behind would revive an old one. |
| Have a restore make a new first token | The documented procedure uses `operator.token`, and would break during a disaster. A restore writes the backup's own first token again instead, which mends the file after a mistaken founding. Its revocation must be repeated, like any other since the backup. |

## A call with no ticket may only lower a cap

The harm of a late call was a cut undone. So the applier refuses an order with no ticket if it raises a cap or a rating, or removes a feeder's cap. The applier decides, since a check before the proposal could race with a cut.

To refuse plain cuts too would have been simpler to state. But a site's curtailment script that uses `curl` would then fail after the upgrade, at the one moment when it matters, and the site would pass the utility's cap. As it is, such a script's raise fails, which is the safe side. A setting for new sites only was the other option, and would have left every existing site as it was.

Not built: a plain call could be dated by its connection's TLS handshake, which its caller must have been alive for. That needs no change in `curl`, and covers a stalled network. It covers no proxy, and would refuse a program with a lasting connection whenever another had made a change since it connected. [It was later built](limits-of-compatibility.md#two-rows-were-narrowed) for a connection's first call alone.

## What an independent tester found

A tester (a model) ran all three on real processes. Most of its finds had one cause: code that knew of the nodes which hail, and not of the records that only the wiring makes.

| find | cure |
|---|---|
| The records counted as silent nodes, so 36 of them beside 4 real nodes stopped all fencing. | They count neither as silent nor in the whole. |
| Such a record could be removed while its machine called, which left that machine out of the caps. | A removal or an enrolment listens for a hail by the record's name. |
| `splay nodes remove` took one name and 2.5 s, so a wiring with 3,000 machines still to come held the backup's jobs for two hours. | It takes ranges, and removes 32 at a time. Dropping the records when a wiring omits them would have been quicker, but would listen for nobody. |
| A plain cut from 100 kW to 50 kW was refused if it stated a rating that the present order lacked. | The applier compares the watts that each order allows, and not only their ratios. |
| A mistaken founding overwrote the only `operator.token` of a running cluster of 064e19d. | The old token is kept beside it. The file is written in place, so it keeps its owner too. |
| A dry run said that a wiring would be taken before the upgrade had ended. | It is refused as the real call is. |

## The limits that are left, with their proofs

Each proof gives two histories that the controllers cannot tell apart, of which one must be served. [Under challenge](limits-under-challenge.md), only the last stood.

**A restore with no wiring overlooks a silent node that is newer than its backup** (`TestARestoreWithNoWiringKnowsOfASilentNewerNode`). In one history a node enrols after the backup and is cut off. In the other it never exists. The restored cluster has the same backup, the same commands and the same datagrams in both. In the second it must in the end give out the whole cap, so it does in the first. No finite reserve helps, since there may be any number of such nodes. Only a word from outside parts the two, and the wiring is that word. The same holds for a file that is older than the one last applied.

**An `enrol` token can pose as any node that may still enrol** (`TestAnEnrolTokenCannotPoseAsAListedNodeThatHasNotEnrolled`). A machine that has never enrolled has nothing but its name, its hardware's figures and the token. Whoever has the token can send the same call, and the true machine's must be taken. The wiring bounds the harm to the listed names that are free, each at its `node_peak`, and the true machine is then refused by name, so the theft shows. A token for each node would make the set smaller, but whoever stole that token would be in the same place.

**A plain call that is held up on the way can undo a later change, other than a cut of a cap** (`TestACallWithNoTicketThatIsHeldUpOnTheWayUndoesNothing`). A proxy holds a call, and later opens a connection and sends it. Or a caller makes the same call at that later time. The controller gets the same bytes at the same moment, so it carries out both or neither. Any kind of change that is taken with no ticket can therefore be late. The only choice is which kinds to take, and a caller that draws a ticket is free of it.

**A `ca.pem` of c5e4e74 or earlier vouches for any website** (`TestAnEarlierReleasesKeyCannotPoseAsAWebsite`). The browser decides from the file that it imported and from the certificate that it is shown. The thief signs that certificate with the stolen key. No program of splay's takes part, so no change to splay alters the outcome. A new key would not either, until the browser's owner removes the old file.
