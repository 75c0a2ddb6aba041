# `splay analyze` trusted any column that looked like a host

**Found by** an independent tester (a model), with made-up logs.

**How it showed.** Ten nodes' logs with a `hostname` column and no index gave 5 kW for 40, and so did a `gpu` column that held the model. A `Node ID` that numbered one machine's GPUs made one job "IN STEP", and ten such logs joined with `cat` gave 4 kW for 40. Mixed rows told apart by `server`, `instance` or `node_rank` gave a tenth of the draw. None had a note.

**Cause.** Rows were split into GPUs in turn only if they had no name at all, and a host is a name. Beside a host column, times that went back were not looked at. A heading that was not known was ignored.

**Fix.** Rows are split into GPUs in turn wherever each node has only one name, and that is not an index or a uuid. Three kinds of log are refused, and the message names the column:

- A `node id` has several values, and no two of them share a GPU's index.
- One host's GPU goes back in time, and gives other readings for most of that time.
- There is no host column, and the rows of one GPU keep changing in a column whose heading is made of words such as node, server and instance.

**Not chosen.** Earlier fixes that took more headings for the host, or split logs in new ways, each misread some other log, so these refuse. A test of timing alone, for readings that come in bursts, would refuse a logger that pauses to write, and would miss nodes that are evenly spaced. Mixed rows still need a column that names their nodes, as the manual says.

**Regressions.** A second tester (a model) found that one host's readings were split into many GPUs if their logger paused now and then, and that rotated files which were joined out of order were refused. Named rows are now split only if the pauses are longer than the bursts, and over 2.5 times the steps within one, and a hole that later rows fill is no overlap. Timing cannot tell a logger that rests for most of the time from one of several GPUs, so such a log is still split, with a note.

**Cost.** A fleet that numbers its GPUs across all nodes must call its `node_id` column `hostname`.

**Tests.** `TestOneGPUsUnevenReadingsAreNoBursts`, `TestGPUsWithNoIndexAreToldApartBesideOtherNames` and `TestAColumnThatMayNotTellTheNodesApartIsRefusedByName`.
