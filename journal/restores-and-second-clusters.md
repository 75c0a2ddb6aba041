# Restores, second foundings and second clusters

Every credential is derived from one key, so that a controller can check it with no state. The price was that any two clusters with that key took each other's credentials.
Scripts against 36032d4 showed three ways to get two: a restore, a second founding, and former members that came back. The options below were weighed by argument unless a number is given.

## Tokens

A token issued after a backup worked after the restore, and could be neither listed nor revoked.

| option | verdict |
|---|---|
| Let `revoke` take an unknown id | The operator must know the id of a token that is not listed. |
| Put the restore's era in the token | A token of the backup's own era may be from before or after the backup, so it needs the list anyway. |
| A token counts only while it is listed | Chosen. Tokens of the release are covered too, since the mark is on the exception: those signed directly with the key. |

A revocation after the backup is still forgotten. Nothing that survives can know of it, so the restore's checklist names it first.

## Founding twice

Refusing to use a key twice needs a mark beside the key. That directory is read-only to the service, and a copy of the key on another machine has no mark.
Instead each founding begins an era, as a restore already did, and a node's key and token depend on it. The first operator's token is made with the key, before any founding, so it works in both.

## Holding after a restore

The first idea was to order a cap equal to the floors, and let `cap set` be the confirmation. It needed no new state. But submissions and enrolments would be refused as never fitting,
queued jobs would be failed, and a script that follows the grid would have confirmed the feeders' caps without anyone looking. So the book has a flag that keeps each share at 0, and the applier enforces it.

Holding the queue was not enough. A job that the backup shows running is in its node's assignment, and a node that has lost the task's directory would start it. So commands are withheld too.

## A repeated raise

A key left the state with its change, after 1,000 changes. A revision in each request would be exact, but would leave out every program that sends only a key. A digest of each old key is 8 bytes,
so a million are kept: 46 days at one change every 4 s. An old key is refused, not answered as a duplicate, since the digest does not say whether the order is the same.

## Former members

| option | verdict |
|---|---|
| The controller that a node reaches checks with a linearizable read, and exits | The other two are still a majority, and after a restart all three begin again. |
| A log that lacks a witnessed membership does not lead; a disk whose voters all lack it is retired | Chosen. The first half is harmless in the true cluster, where such a log cannot win. |
| Also wait if most disks are empty | Chosen. Nodes act only after the second cluster has formed, and it could acknowledge a job in between. |

Two things were missed at first. One node that was broken into could have stopped the site for good by naming a huge version, so controllers sign the edition.
And an agent that restarted took the API's list of controllers and forgot its version, which is the very evidence needed.

The fault search now tells a random controller of the newest membership at every step. In 6,000 seeds no true cluster was stopped
(`go test ./internal/cluster/consensus -run TestFaults -seeds 6000`).

## The rules in full

The manual gives only what a reader needs in order to act. These are the rules of 0.6.0 with their special cases.

- The nodes of a sealed site come down to their floors within its limits, and report only then. Until then their state is unknown, and a job that you cancel is stopped but shown as stopping. They wait for the longest window, and then fall by half of what the limits allow, which can take many minutes. They fall at once if you set any cap, lower a limit, order a curtailment, give a wiring other than the backup's, report a source as down, force the confirmation, release the queue or run `splay swing seal off` or `splay swing ballast off`. So do they if a limit's meter shows more other load.
