# A protected job's end or start in a ramp passed a sealed site's budget

**Found by** a developer (a model), in simulation. An end moved the draw by 7 kW under a budget of 4. The start was found while that was mended, and moved it by 7.6 kW.

**Cause.** Such a job moves the allocations in one recount. The least draws are eased after it only while no cut waits, and each step of a ramp is one.

**Fix.** A job that ends in a ramp, or within two minutes before one, leaves its accelerators vacated: its node's allocation stays as if it ran, in format 4, until the curtailment is in force. A protected job that is submitted in a ramp waits for its end, as it already did beneath a named limit.

**A second cause.** That left 4.2 to 4.6 kW. The corridor spent all of its room on putting out the ended job's ballast, and the ramp then lowered the others' least draws with no order. While a job's ballast is left, the corridor now keeps the room that the ramp will take. Twelve variants then came to 3.1 to 3.7 kW.

**A third cause.** An independent tester (a model) put another job on the vacated accelerators, and real processes swung by 6.5 kW under a limit of 6. No ballast was then left, so the corridor spent all of its room again. It now always leaves a ramp its room. In simulation that took the swing of nine such runs from 5.9 kW to 4.7, but for one that had ended before the ramp. `TestAJobThatFollowsAProtectedOneInARampKeepsAGridsLimit` has the two runs of 24 that passed the limit.

**Rejected on paper.** To ease during the ramp would count the node as one that has missed each recount, so the cap would lag, and the nodes' own ceilings would then take the same step.

**Cost.** The other jobs get the ended job's watts only after the ramp, and its ballast burns for longer. A protected job can wait for a whole ramp.

**Tests.** `TestAProtectedJobThatEndsInARampKeepsASealedSitesBudget`, which was the expected failure, and `TestProtectedJobsComeAndGoInARampWithinASealedSitesBudget`.
