# Damaged files went unexplained

**Found by** an independent tester (a model), who flipped bits and overwrote pages on real processes.

| damage | what happened | cause | fix |
|---|---|---|---|
| The first pages of a running controller's log | It hung in silence, and ignored SIGTERM, in 3 runs of 3. | bbolt panicked with its writer's lock held, and `Close` waited for that lock. | The store takes its own lock first, and calls bbolt no more once it has found damage. |
| Later pages | A Go crash dump, in 3 runs of 3. | After a panic, bbolt's rollback walks every page on a goroutine of its own, and panics again. | Each write first checks the pages that it can touch, and rolls nothing back after a panic. |
| A node's token | Its job was "running" with no process, for all of the 100 s tried. | Any answer from a controller excused the node. | A node that has a lease and whose credential is refused gives the task up, and names `splay agent renew`. |
| A node's key | Its log blamed UDP. | Nothing compared the key with anything. | Every check-in brings the key again, so the node mends it. |
| `cluster.key` | `/readyz` blamed UDP. | Pings that did not open were only counted. | A deaf controller that gets such pings names the key. |
| Two of three histories, with the third controller dead | A backup had no history, and no warning. | A store that no peer answers counts as caught up. | A backup names the peers that the store has not been compared with since its file was opened. |

The tester's patch only skipped `Close`, which left the crash. Checking the whole file before each write would cost tens of milliseconds, so the check follows only the right edge of the tree, with one neighbour at each level.

A backup cannot know whether a dead controller really holds more. To refuse would stop all backups while one is down, so it warns.

**Left.** If a commit fails for want of space while some other page is damaged, bbolt's own rollback can still crash the process. The next start then says that the file is damaged.
