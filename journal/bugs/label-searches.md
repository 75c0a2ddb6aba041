# Searches by label put cards at the floor

An independent tester (a model) kept 200,000 jobs on record, and ran some forty loops of `splay jobs --label`. That is far under the stated rate, yet a running job's cards sat at the floor for most of the time.

Labels have no index, so a search that matches little walks every job. Nothing bounded how many walked at once, and the lease plane's goroutines queued behind them for a processor.

Such searches now take turns: one at a time for each role and kind of call, and one for each caller in that line. A search whose caller has left is dropped. A user's search walks only that user's jobs, and a viewer's walks none, since labels match only for their owner. The cost is that searches by label wait for one another. An index of labels would cost memory for every job, and a search for two common labels could still walk far.

`TestSearchesByLabelRunOneAtATimeAndCallersTakeTurns` shows it.
