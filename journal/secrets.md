# Users' secrets

## The problem

In 0.5.0 the manual told users to pass tokens with `--env`. A tester (a model) found that `splay describe` then printed `HF_TOKEN=hf_secret123`. The value was also in every controller's log and snapshots. Private registries needed a place for passwords too.

## The decisions

| question | chosen | the other way |
|---|---|---|
| Where is a value encrypted? | In the controller that takes the call, before the log. The user's name and the secret's are authenticated with it. | Encrypting the whole store would leave it in the clear in every read of the state, and in messages between controllers. |
| Under which key? | One that is derived from the key of backups. The key file already keeps those of all earlier generations, so a secret outlasts any rotation and opens from any old backup. | Encrypting all secrets again in each rotation adds a step that can be half done, and an old backup would still need the old key. The price is that a stolen old key opens secrets until they are set again. |
| When is it read? | As each attempt starts, so a job that is requeued gets a renewed token. | A copy in the job would outlast the secret's deletion. |
| What if the job prints it? | The supervisor puts the secret's name in its place. It holds back an end of the output that may begin a value. | Masking as the log is read would leave the value on the node's disk, and in the file of `--log`. |
| Where are the values of `--env` hidden? | In `splay describe`, in text and in JSON. | The API hid them at first, unless a call asked. That broke programs which read a job back, and kept nothing from anybody, since whoever may read the job could ask. |
| What does an agent of 0.5.0 get? | A command that fails with the cause. | It would ignore the image and the secrets, and run the job's own command on the bare node. |

A late copy of a change must not undo a later one, so each secret has a mark, as other settings do. The mark goes with its secret, and one mark for all of a user's deletions stands in for it. Otherwise a user could add marks without end.

An operator can get at any secret, by submitting a job for its user. Refusing that would break portals that submit for others, and an operator can make a token in any name anyway.
