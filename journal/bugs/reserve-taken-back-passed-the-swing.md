# Taking the reserve back passed the swing's budget

**Found** among the known issues. All figures are simulated.

**How it showed.** On 24 nodes with four sources, one source was lost, and the draw fell by 74 kW at once. That is 5.4 U.

**Cause.** The feeder used all of the reserve that the leases allowed. That must be back within seconds, and the sources could carry no ballast in its place.

**Fix.** A feeder levels its jobs within the firm slices and a part of the reserve, which comes to 0.4 of its part of the budget (`level/reserve.go`). The leases and the limits that they keep are as they were. The same rule covers a late report, since the reserve goes back in the same way.

**Result.** The site swings by 1.3 U, on one feeder or three. With jobs of four or eight accelerators it swings by 1.4 to 2.1 U, and on 120 nodes by 1.5 U. The 500 nodes of `four-makes-three` swing by 2.5 U under the default budget, so a far larger site may lack the margin, and none was tried. Under a budget of 40 kW it swings by 21 kW.

**Cost.** While every source is sound, the site draws about 260 kW where it drew 310. Over the test's 68 s, which have the loss in them, goodput goes from 0.936 to 0.920 and the slowest job from 0.90 to 0.87. Ballast goes from 2.9% to 0.02%. A larger site loses more of its reserve, since 3 U grows only as the root of its size. `four-makes-three` has a budget as wide as its cap, and `halvard` and `rough` have no reserve, so the rule does not bind there.

**Test.** `TestTakingTheReserveBackKeepsTheSwing`.
