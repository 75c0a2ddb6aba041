# A curtailment of a feeder turned a new node away for good

**Found by** the design review, which saw that one function judged the site by its ordered cap and a feeder by its present one. Giving each sum a question in [the table of bounds](../one-table-of-bounds.md) forced a choice.

**Cause.** The API takes a waiting node off the list if failed accelerators hold the watts for its floor. For a feeder it went by the cap as a curtailment had lowered it. So a node that only had to wait for the curtailment's end was refused, and told to raise a cap that the feeder might not even have. Under a curtailment of the whole site the same node waited.

**Fix.** Both ask `AtFloors`, which goes by the order.

**Cost.** Such a node now waits for as long as the curtailment lasts.

**Test.** `TestACurtailmentTurnsNoNewcomerAway`.
