# A lowered source kept its overload

The manual admitted that a source which `splay wiring cap` had lowered could be passed by its overload after another's loss. A reviewer (a model) listed that as a bug. It showed in the slices: a source lowered to 12 kW lent the reserve as if it could carry 18.

**Cause.** The lowered cap stood in for the hard figure, overload and all. Only a curtailment withdrew that.

**Fix.** A cap under the hard figure has no overload, just as it has no surge rating.

**Cost.** The reserve is not used beneath a lowered source.

**Test.** `TestALoweredSourceHasNoOverload`.
