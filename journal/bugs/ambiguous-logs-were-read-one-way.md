# Ambiguous logs were read one way, and the answer given as a fact

**Two slow loggers of one node counted as two nodes.** They never read the same value, so the check for equal readings passed them. Requiring uuids of every log was rejected, since many logs that people have kept have none. Now two slow logs with no uuids are refused if each card keeps time with its namesake and draws within 1.5% of it, and the refusal names `--node` and `--separate`. Logs with the very same timestamps are one collector's, and pass. Two nodes of one job can be refused too, which costs their owner one flag.

An independent tester (a model) showed that this refused ordinary logs: made-up ones of 4 and of 32 nodes of one job whose cards were held at one limit, and of 16 nodes with one card each. Among many nodes, some two always agree. Where a third log has the same period, the two must now agree far better with each other than with it. A second logger among nodes whose cards all draw alike therefore passes again, and has a row in the known issues.

**Held readings with no noise passed for fresh ones.** Such a log is a square wave. The first rule took it for held if its stretches were whole multiples of the shortest, and differed by one. That missed the test's own log, whose hold beats regularly with the job: 60 s high, 30 s low. Calling every stretch of over 12 s a hold then broke a test of a true square wave of 20 s. The bound is now 30 s, which is dcgm-exporter's default, and more than the shorter phase of any cycle that the command looks for. A shorter hold that has no noise and beats regularly is the same file as a slow job's, and is still read as one.

**A date with the year last was refused.** Only the time between rows matters, so each is read in the order that puts it nearer to the row before. A test crosses every midnight of a leap year in five locales.
