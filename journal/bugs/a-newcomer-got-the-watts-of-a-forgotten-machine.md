# A new machine got the watts of one that a restore had forgotten

**Found by** `TestLimitSearch`, with seed 1396. With no wiring, the simulated cluster knew nothing of a silent machine that drew 4 kW, and gave a newcomer a floor that the cap had no room for.

**Cause.** An enrolment in a restore's hold was taken for a forgotten machine's, which draws its floor whatever the answer is.

**Set aside.** Refusing every such enrolment would hide the forgotten machines, and nothing tells the two kinds apart.

**Fix.** The machine is counted as if it were a forgotten one, and answered only once there is room for a new one. One that has called under its old credential is known to be running, and does not wait. The first version lacked that, and failed `TestANewerNodeThatIsEnrolledAgainIsCountedAfterARestore`. The search no longer exempts either kind.

**Cost.** With no wiring, the machine's agent waits for `splay cap confirm`.

**Tests.** `TestNoNewcomerIsGivenTheWattsOfAMachineThatARestoreLacks`, and `TestNoNewMachineEnrolsWhileARestoreMayLackOthers`. That one used to ask for a refusal, and now asks that the machine is counted and has no floor.
