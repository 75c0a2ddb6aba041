# A new machine got the watts of one that a restore had forgotten

**Found by** `TestLimitSearch`, with seed 1396. With no wiring, the simulated cluster knew nothing of a silent machine that drew 4 kW, and gave a newcomer a floor that the cap had no room for.

**Cause.** An enrolment in a restore's hold was taken for a forgotten machine's, which draws its floor whatever the answer is.

**Set aside.** Refusing every such enrolment would hide the forgotten machines, and nothing tells the two kinds apart.

**Fix.** The machine is counted as if it were a forgotten one, and answered only once there is room for a new one. One that has called under its old credential is known to be running, and does not wait. The first version lacked that, and failed `TestANewerNodeThatIsEnrolledAgainIsCountedAfterARestore`. The search no longer exempts either kind.

**Cost.** With no wiring, the machine's agent waits for `splay cap confirm`.

**Tests.** `TestNoNewcomerIsGivenTheWattsOfAMachineThatARestoreLacks`, and `TestNoNewMachineEnrolsWhileARestoreMayLackOthers`. That one used to ask for a refusal, and now asks that the machine is counted and has no floor.

**What more seeds found.** With seeds 100800, 101500, 101628 and 102716, a new machine took a forgotten one's record, and was answered under a cap or a named limit that was below the floors. The check of room left that case to the reserving of the floor, which such a record had been through already. It now checks that too, as `TestANewMachineWithAForgottenOnesNameWaitsUnderACapThatItsFloorPasses` shows.

The record was there because `splay nodes remove` had raced with `splay cap confirm`. The confirmation gave the machine a new record, and the removal then called its old one gone. It now refuses in that case, and is to be asked again. Three of those seeds passed only with that, and with a call under the old credential counting only until the confirmation.
