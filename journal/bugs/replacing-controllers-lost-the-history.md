# Replacing the controllers lost the history

**Found by** an independent tester (a model), who moved three controllers one at a time, as the manual says. A past minute had 515 series before the move, and about 300 after it.

**Cause.** A new controller votes once it has Raft's log. The history is copied apart from that, far more slowly, and neither a removal nor the PROBLEM column knew of it. A removed member stops being a peer at once.

**Fix.** Before the leader removes or moves a controller, it asks those that stay to repair from the one that leaves. It goes on only when one of them has finished a repair that began after the question, and can write. After 5 s it refuses with `resource_exhausted`, which clients repeat. `splay controllers` shows a controller that is copying the history or cannot write it.

| option | verdict |
|---|---|
| Have `replace` wait for the copy. | `remove`, and the API, would still lose it. |
| Require that the new controller has caught up. | It counts as caught up after its peers were silent for a while, and says nothing of the one that leaves. |
| Have the leader compare the two copies' digests. | They always differ in the pages that are being written, and where one has just dropped old records. |
| **Have a controller that stays repair from the one that leaves.** | Chosen. It is the code that already decides what is worth fetching. |

A controller that gives no answer at all is removed, since nothing can be had from it. One that is only busy is waited for.

**Cost.** A removal takes about 0.2 s more, or 3 s if the controller is frozen. Replacing the only controller takes as long as the copy, so it may need a longer `--timeout`.

**Tests.** `TestAControllerIsNotRemovedWhileItAloneHasSomeHistory` and `TestAControllerThatCannotCopyTheHistorySaysSo`.
