# What a client can know after a failure

**The problem.** A caller must be able to tell "refused" from "outcome unknown", and submissions must resume within a second of a controller freezing. Both are decided in the client, and the obvious designs got both wrong.

## Finding a controller that works

| option | a frozen controller costs | why not |
|---|---|---|
| one timeout for each try | the timeout | Under 1 s, it abandons tries that are only slow, and each becomes an unknown outcome. Not built. |
| follow redirects to the leader | the timeout, when the leader is the one frozen | It also puts all TLS and JSON on the leader. Followers can propose, so nothing needs it. Not built. |
| **ask the next as well after 250 ms** | 250 ms, or the election if that is longer | chosen |

With the leader of `splay up` frozen, `splay submit` took 0.36 to 0.37 s in each of six trials, the election included.

Asking two at once is safe only because every change that is repeated is idempotent. That forced a key onto `SetCap`: without one, a late repeat of "60 MW" could undo a later "50 MW". `StepDown` and `Lock` are sent once.

## Telling a refusal

The status code does not tell. gRPC libraries report a dropped connection as `unavailable`, which is also what a controller says when it has proposed nothing. So a refusal needs the controller's own header and an error that was read off the wire; a try that never got a connection changed nothing; and all else is unknown. One unknown try makes the whole call unknown, even if a later try is refused.

Wrong guesses:

- The first client hung up when its time ran out. Against a cluster with no majority some try is nearly always under way, so every plain refusal would have ended as "unknown". A change now stops *starting* tries at its timeout, and gives the last one 1.5 s.
- A cut-off controller could still only answer "unknown" once it had offered the command to Raft. So one that has not heard a majority for 2 s first makes a linearizable read, and refuses if that fails. The same read stops it from honouring a token that was revoked while it was away.
- A stale answer counted as success. A controller that had just been removed answered at once from its old state, ahead of the healthy majority, and the client then stayed with it. Such an answer is now marked `cut_off` and held back for up to a second.
- The RPC library refuses an oversized request with `resource_exhausted`, which here means "try again". It is now `invalid_argument`.

## Tokens, not client certificates

Signed bearer tokens need no state to check, work with `curl` and a browser, and can be passed on when a follower asks the leader, so the leader checks the real caller. Revocation is a lookup in a shared copy of the state that is at most 50 ms old, so that a submission crosses to the controller's goroutine once, not twice.

## Speed

`BenchmarkSubmit` in `client`, 64 clients against `splay up` on one shared 32-core machine (load about 15), three runs of 30,000 into the same queue: 11,400, 13,800 and 13,700 a second, with a p99 of 20.5, 12.5 and 13.1 ms. That met the goal of 5,000 and 25 ms, so nothing was tuned. With every core taken by other work (load about 30), one run in three missed it, at 5,600 a second and 32.7 ms.
