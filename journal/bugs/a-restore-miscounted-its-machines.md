# A restore's confirmation asked the wrong people for the list of machines

**Found by** a reviewer (a model), who read the code. Both showed in tests, one of them on real processes.

| how it showed | cause | fix | test |
|---|---|---|---|
| `splay cap confirm \| tee` did not ask the operator for `--nodes`. | Only the standard output was tested for a terminal. | A terminal on any of the three streams counts. | `TestAnOperatorIsAskedForTheMachinesUnlessAWiringListsThem` |
| A newer node that had been enrolled again, as its log says to do, was said not to call, and a script's confirmation was refused. | It has a new number, and only the old numbers of present callers were counted. | A controller also counts the old number of a caller whose name has since enrolled. | `TestANewerNodeThatIsEnrolledAgainIsCountedAfterARestore` |

A controller that never heard the node under its old number cannot link the two. It still asks for the list, which is safe.
