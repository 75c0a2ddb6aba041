# Two recipes of the manual failed

Independent testers (models) followed them to the letter, on real processes.

| recipe | how it showed | cause | fix |
|---|---|---|---|
| The Python example | It printed 45,543 lines of 100,000, with no word of the rest. | `read_logs` returns one piece. | The example reads on until a piece is empty. `python/tests/test_manual.py` runs it as the page has it. |
| Enrolling a node again | The agent was refused, after its only credential had been deleted. | The cluster gives a name to no second machine, and the row did not say to remove the node. | The row begins with that. It has no test, since only the words changed. |
