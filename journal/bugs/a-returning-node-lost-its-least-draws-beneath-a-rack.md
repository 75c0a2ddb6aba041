# A returning node lost its least draws beneath a rack

**Found by** `TestStoreSearch`, though it needs no store. Two nodes of six were cut off for 10 s on a sealed site with racks, and the draw passed a grid's limit by 6%. All of it is simulated.

**Wrong guesses.** It was listed as rare, and as needing one giant to follow another. The same scenario failed on 28 seeds of 30, by up to 15%. The next guess was that the cut-off nodes fell on their own, but they stayed where they were until they returned.

**Cause.** A dead node's neighbours [give way](../giving-way-to-silent-peaks.md) beneath their rack, and so does the node itself for a moment as it returns. On a sealed site a ceiling is meant to follow the node's allocation down, as the corridor lowers the least draws. The answer took that allocation from the node's last pledge, which only its own server has. A returning node asks several servers, and one with no pledge stated the narrowed slice at once. The node's least draws fell by 700 W outside the ledger, which the others' giving way had just filled.

**Fix.** On a sealed site every server goes by the allocation that the request itself states. That also covers a sound node that asks its standby while it gives way.

| | highest part of a grid's limit, on 30 seeds | goodput on one | slowest job | ballast |
|---|---|---|---|---|
| before | 0.96 to 1.15 | 0.872 | 0.83 | 8.6% |
| after | 0.96 to 0.99 | 0.880 | 0.83 | 8.7% |

**Test.** `TestNodesThatAreCutOffBeneathRacksKeepAGridsLimit`.
