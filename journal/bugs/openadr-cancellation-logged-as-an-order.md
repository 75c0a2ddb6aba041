# A cancelled OpenADR event was recorded as an order

An independent tester (a model) found that `splay events --kind curtailment.ended` missed every cancellation by the utility.

**Cause.** A cancellation is an order with no intervals, and every order had the kind `curtailment.ordered`.

**Fix.** From format 4 it has the kind `curtailment.ended`, and names the curtailments that it ends.

**Test.** `TestACancelledEventIsRecordedAsAnEnd`.
