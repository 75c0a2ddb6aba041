# Cards kept their limits when the agent, the guard and the backstop all froze

**Found by** a model that read the source, and shown on real processes with stand-in cards. The node was down, and its job went on at its borrowed limits.

**Cause.** A task's supervisor floored the node only once those processes' locks had no holder. A frozen process keeps its lock.

**Fix.** The guard and the backstop show when they are due to lower the limits, as the length of the lock that they hold anyway. That needs no write, so a full or stalled disk cannot hold it up. A supervisor floors the node once all that are left of the two have missed their times. Reading a process's state from `/proc` was set aside, since that misses one which is frozen by its cgroup or starved.

**Cost.** Each makes two more system calls at each renewal. A supervisor looks every 100 ms, and `splay floor` must open the driver, so the floor can come after the lease's end.

**Test.** `TestStandInCardsAreFlooredWhenAllOfANodesProcessesFreezeTogether`, which showed the bug before the fix.

## The limit that is left

Let a node hold more than its allocation, and let every process that splay has on it, or that a unit would start there, stop running in one instant. That happens when the machine hangs, or when the only container of a node that adopts jobs is killed or frozen. A card has no limit that expires, and only a process on its node can write one. So the limits stay. One more watcher changes nothing, since it is among the processes that stop.

The only other design never lets a node hold more than its allocation. That is a fixed equal cap, and lending is what splay is for. Fencing can switch such a node off, but not within a lease, and it ends the node's jobs. The proof covers nothing where a supervisor or a unit still runs.
