# A submission with a time of day could not be repeated

**Found by** an independent tester (a model). `splay submit --begin 16:00 --key nightly` was refused as a different job when it was repeated after 16:00, though the first had been made.

**Cause.** The command line turns the time into a date, and the key's job is compared by that date.

**Fix.** The request also says what the time meant on the last seven days, and a repeat that would be refused is compared with each. To take any two dates that are whole days apart for the same would need no new field. But a script that gives tomorrow's date with an old key would then be told that its job exists.

**Cost.** A repeat after more than a week is still refused. A controller of 0.6.0 passes over the new field, and refuses as it did.

**Tests.** `TestASubmissionWithATimeOfDayCanBeRepeatedAfterThatTime`, `TestARepeatedTimeOfDayNamesWhatItMeantBefore`.
