# The ranks of one attempt got different values of a secret

**How it showed.** An independent tester (a model) replaced a secret while a gang readied itself, on real processes. The ranks began together with the old value and the new. A recorded load had that in 14 of 259 such attempts, some with no fault. A secret that was deleted during a prolog was also still given to the command.

**The cause.** Each node fetched the secret once, at a time of its own, before its pull, its prolog and the barrier.

**The options.**

| | why not |
|---|---|
| Call the attempt off when its secret changes. | A user who renews a token every minute could never start a job whose pull takes five. |
| Send the secrets with the barrier's release. | Each node reads the release at its own time too, so the window is only narrower. |
| Keep a user's former values by date. | Commands are dated by different controllers, and nothing would bound the values that are kept. |

**The fix.** From format 6, a change of a secret leaves its old, sealed value on each running gang that names it, until that attempt ends. While the secret is deleted, a rank that has yet to ask fails, and with it the gang. At first a deletion emptied the kept value for good, and a second tester (a model) showed that deleting a secret and setting it again then failed a starting gang. A node whose pull or prolog took over half a second asks once more.

**The cost.** The old value stays stored, encrypted, for as long as the gang runs, whose processes have it anyway. A job with secrets and a slow prolog makes one more call for each node, and waits for the controllers at that point.

**The tests.** `TestAllRanksOfAnAttemptGetOneValueOfASecret` and `TestASecretThatIsDeletedInThePrologDoesNotReachTheCommand`.
