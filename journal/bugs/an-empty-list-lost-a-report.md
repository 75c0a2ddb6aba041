# An empty list lost a report of a lost source

**How it showed.** An independent tester (a model) found that `splay wiring report --sound "" --down a,b` exited with 2. A building's script writes that when everything is down.

**The cause.** Every flag with an empty value had come to be refused, so that a variable which was never set could not widen an order.

**The fix.** These two lists may be empty, since an empty one widens nothing.

**Not changed.** The tester also objected that a plain `curl` which cuts a cap is refused, and that a plain report of a loss is answered as not `taken`, though both work on a new cluster. No controller can tell such a call from one that a proxy has held up past its opposite. So [that cost](../every-change-is-ordered.md#the-cost) stands, and the changelog has the step.

**The test.** `TestAFlagThatWouldBeMisreadIsRefused`.
