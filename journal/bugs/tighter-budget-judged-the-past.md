# A tighter budget judged the minute before it

**Found by** an independent tester (a model), on real processes with simulated accelerators.

**How it showed.** A job started under a budget of 100 kW. After `splay swing set 5kW`, the status said at once that the last minute was OVER the budget. The API gives the budget "at its widest in the last 60 s".

**Cause.** Only U was taken at its widest. A set budget was applied to the whole window.

**Fix.** Each sample keeps the budget of its instant, and the next leader is given it. Under a set budget the widest in the window applies. Starts and limits are paced by the new budget at once, as before.

**Cost.** A breach of the new budget shows only once the window has left the old one behind, so up to a minute late.

**Still open.** A return from a wider set budget to 3 U still judges the past minute by 3 U. The same rule would mend it, but clients work out U from the budget whenever none is set, so for that minute they would understate the swing in U. It needs U as a field of its own, and was not tried. `TestAReturnToThreeUDoesNotJudgeTheMinuteBeforeIt` is expected to fail.

**Test.** `TestATighterBudgetDoesNotJudgeTheMinuteBeforeIt` in `internal/power/telemetry`.
