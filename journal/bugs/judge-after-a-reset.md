# The judge excused too much after a reset

Found by a model that read the source. The verdict of `splay sim` and `splay bench` excused all draw for 1 s after `reset_limits`, though a limit is promised to be set back in about 400 ms.

**Fix.** It excuses the time by which a guard must have read the limits back, which is 350 ms, and the scenario's `actuation_ms`.

**Test.** "a reset undone late" in `TestEachCheckCanFailAndEachExcuseHolds`.
