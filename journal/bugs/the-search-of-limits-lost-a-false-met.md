# The search of limits lost a false "met"

**Found by** a developer (a model), who planted `Met = true` and saw the search pass.

**Cause.** The search's loop overwrote the error that an actor had set between two steps.

**Fix.** The first error is kept.

**Test.** The planted bugs `limits-curtailment-always-met` and `limits-curtailment-met-unproved`.
