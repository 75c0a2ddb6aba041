# A rack was shown as in force with no room for a listed machine

**Found by** a developer (a model), as the remainder of another fix. `splay wiring apply` exited with 3, while `splay wiring` showed the rack as in force.

**Cause.** Only the first asked whether silent nodes held the watts of a machine that had yet to enrol.

**Fix.** Both ask, for each limit.

**Test.** `TestALimitThatLeavesAListedMachineNoRoomIsNotShownAsInForce`.
