# Each restore cost every controller 30 MiB for good

**Found** before 0.6.0, where it was a known issue. A test that counts the memory of one enrolment showed it.

**Cause.** A restore passes over 250,000 ids of nodes, and the scheduler's two tables of nodes had a place for every id.

**Fix.** The tables are in pages of 256, and a page exists only if one of its nodes does.

**Cost.** A lookup takes one more load. The tables that have only a word for each id are as they were. By their sizes they take about 4 MB for each restore on a server, and 4 MB more on the leader.

**Test.** `TestANodeCostsNoMoreMemoryAfterARestore`.
