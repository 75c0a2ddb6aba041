# A log with many rows cut short was not refused

**Found by** an independent tester (a model). `splay analyze` took a log in which 30% of the rows had no power, with only a note.

**Cause.** A line with too few cells counted as a driver's message, and not as an unreadable row.

**Fix.** Such a line of a CSV file counts as unreadable if it has a number.

**Cost.** A log in which over one row in a hundred is cut short is refused, as the manual says.

**Test.** `TestALogWithManyRowsCutShortIsRefused`.
