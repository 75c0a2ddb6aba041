# Least draws rested on leases after a protected job's start or end

**Found by** a developer (a model), in simulation. An outage in that time passed the budget by 83%.

**Cause.** Such a job moves the allocations in one recount, and the least draws that they no longer covered were eased down on leases.

**Fix.** A node keeps as much of its old allocation as its least draws need, while its server says that nothing waits for the watts. It then counts as one that has missed the recount, which the protocol already allows for, so the protected job's allocation rises only afterwards. On a shared node that job's least draw waits for its neighbours' to fall.

**Wrong guess.** We had taken it that this would keep a protected job from its peak for over a minute. The corridor has the room for most of the change at once, and the tests of its speed pass unchanged.

**A second bug.** Three of 36 seeds of the new test swung by 4.8 kW of 4 before their outage began. Two protected jobs had ended together, the primary had seen only the second of two epochs, and it had dropped its keeper, so its nodes shed their least draws. No other keeper can have begun in an epoch that was never minted, so it now stays.

**Cost.** In an outage just after its start, a protected job has only its node's old allocation.

**Tests.** `TestTheSwingStaysGuaranteedAsAProtectedJobStarts` and `TestAnOutageAfterALoneProtectedJobKeepsTheSwing` were seen to fail without the fix, the latter by 9 kW under a budget of 4. `TestAnOutageAsAProtectedJobStartsOrEndsKeepsTheSwing` failed only by the second bug, and has passed 48 seeds.

**What was left.** Nothing is eased while a cut waits, and each step of a ramp is one. [A later fix](a-protected-job-changed-a-sealed-ramp.md) mended that.
