# Open: a stolen `enrol` token is a node, and an adopting node can bill anybody

Both are known issues, which an independent reviewer (a model) ranked among the holes. In each, the false call has the same bytes as a true one that the manual asks for. So a mend must refuse the true one too, until somebody else vouches for it. Each was built and run on real processes.

| hole | what was tried | what happened | test |
|---|---|---|---|
| A thief enrols under a listed name. | A node that the wiring lists begins drained, until an operator approves it. | A script that applies a wiring and then starts its agents, as the last release's manual says, never had a ready node. Sites with no wiring would need the same step for every node. | `TestAnEnrolTokenCannotPoseAsAListedNodeThatHasNotEnrolled` |
| A node lists a job that never ran. | Work that no connector has reserved is billed to `unknown`. | A job with a sound note lost its user. So would every job of a scheduler that has no connector, and every one that starts while splay is down. That makes bills wrong in plain use, to guard against a machine that is broken into. | `TestAnAdoptingNodeCannotBillAUserWhoRanNothing` |

Neither was kept. Approving callers by their address was weighed and not built, since a node's name need not resolve, and its calls may come through a proxy. A setting would leave the default as it is.

The mends were weighed again once an operator's extra step had become an accepted cost. Both still clash with what the testers' scripts take to be right. Every script enrols its nodes with one plain `enrol` token, and waits for them to be ready. One asks that a pod which no connector has seen is billed to its namespace. Trusting callers on the loopback address would pass those scripts, but would not stop a thief who has an account on a controller's machine, or calls through a proxy there.
