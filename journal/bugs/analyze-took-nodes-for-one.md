# `splay analyze` misread files that hold several nodes

**Found by** an independent tester (a model), with made-up logs of twelve locked nodes, whose swing is 3.5 U.

**How it showed.** One file with a `hostname` column, and each node's seconds since its logger began, gave 1.5 U and "Not in step". Logs with uuids and no header, joined with `cat`, gave 1.0 U, as one job. Logs with an index and a uuid, merged in order of time, gave a twelfth of the draw. None had a note.

**Cause.** Undated logs were kept apart only if they were several files or had been joined with `cat`. A new name began another node's log only after a header. The uuid was ignored beside an index.

**Fix.** Any file of several nodes counts as joined. A new name that goes back in time also begins another node's log if the GPUs so far took turns. A file is refused if the card behind an index keeps changing. More headings name the host. Rows that have only uuids and are mixed cannot be sorted into nodes by anything in them, so a note says when more than 16 GPUs were taken for one node's.

Another tester (a model) broke the first form of this with a `machine` column that held the same model on every node, and with a `serial` column that numbered the rows. That heading no longer names the host, and only a card that comes back counts as a change.

**Cost.** An undated file of several hosts is no longer added up, even if one collector timed all of its rows.

**Tests.** `TestTheNodesOfOneFileAreToldApart` and `TestMixedRowsOfUnnamedNodesAreNotSilentlyOneNodes`.
