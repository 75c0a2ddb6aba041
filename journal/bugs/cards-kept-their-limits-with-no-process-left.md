# Cards kept their limits when the agent, the guard and the backstop all died

**Found by** a model that read the source, and shown on real processes with stand-in cards. With no unit to run `splay floor`, the node's jobs went on at their borrowed limits after the lease had ended.

**Cause.** A limit stays in a card until some process changes it.

**Fix.** This builds [an earlier entry's lead](frozen-agent-and-guard.md). The supervisor of a task with accelerators looks at those processes' locks every 100 ms, and runs `splay floor --unless-allocated` when all have gone. A task dies with its supervisor, so none of splay's own jobs is left to draw on an unattended limit. The other design, in which a node with no unit borrows nothing, had cost 3 to 12% of the work in simulation.

**Cost.** Such a supervisor wakes ten times a second. The floor can come after the lease's end, by as long as the driver takes to open.

**Left open.** Another scheduler's jobs have no supervisor, and processes that are all frozen still hold their locks.

Jobs also still start beside silent peaks that nothing could cover. To make them wait would keep an urgent job from preempting another on a small site with one dead node, and would not prove the cap, as [the design](../the-cap-comes-before-the-least-level.md#peaks-that-nothing-can-cover) explains.

**Test.** `TestStandInCardsAreFlooredWhenAllOfANodesProcessesDieTogether`.
