# A protected job lost its loans beside a silent neighbour

**Found by** a reviewer (a model), in a caveat of the manual. The figures are simulated, for a rack of four nodes, one of them dead.

**Cause.** There were two, and the first hid the second.

- Ordinary jobs kept their nodes' own slices before a protected job got any loan.
- Lenders were asked for what the borrowers needed, but not for what was withheld, which the pool must have unused before it lends anything. That slowed ordinary borrowers too.

| the rack's limit | protected job before | with the first mended | with both | ordinary job before, and after |
|---|---|---|---|---|
| 17 kW | 1,054 W | 1,054 W | 1,054 W | 600 W, 600 W |
| 19 kW | 1,187 W | 1,187 W | 1,546 W | 951 W, 600 W |
| 20.8 kW | 1,310 W | 1,639 W | 1,990 W | 1,287 W, 600 W |
| 23 kW | 1,716 W | 1,718 W | 2,000 W | 1,431 W, 1,143 W |

**Cost.** The ordinary jobs pay, as the last column shows, until the node is heard or declared off.

**Test.** `TestAProtectedJobKeepsItsPeakWhereARackHasRoomBesideASilentNode` is the row of 20.8 kW, which was run before the fix.

## The limit that is left

Let the floors, the silent nodes' peaks and the protected jobs' peaks come to more than the limit, as they do under 20.8 kW here. Take two histories. In one the silent node's cards obey. In the other they have lost their limits under load, and draw their peaks. Nothing that reaches the controllers differs, so a design gives the protected job the same watts in both. If that is its peak, the second history overloads the limit, and a breaker may end the job itself. So the job is slowed, by no more than the sum requires. To keep room for every neighbour's peak in advance is to have no limit that binds. The same holds under a cap, now that [nodes give way](../giving-way-to-silent-peaks.md) below their allocations and ceilings.
