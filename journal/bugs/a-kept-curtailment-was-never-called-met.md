# A kept curtailment was never called met

An independent tester (a model) curtailed two idle nodes to 500 W over what `splay flex` was sure of. The order stayed "not yet known to be met".

**Cause.** Under the floors the nodes' readings must agree, and an idle node reported its whole `base_w`, though it states that it draws only `node_idle_w`.

**Fix.** The draw that is shown for a curtailment counts such a node at its stated figure. A trusted meter on a limit still comes first.

**Test.** `TestAnOrderThatRestsOnIdleNodesStatedDrawIsMet`.
