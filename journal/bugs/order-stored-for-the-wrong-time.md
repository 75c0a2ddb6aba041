# A curtailment was stored for the wrong time

Independent testers (models) found that `--by 19:00-08:00` was a day late on a machine in UTC, and that an order was an hour short on the nights when the clocks change.

**Cause.** A time of day got the local date, whatever its offset. For a time that is skipped or repeated, the command took the instant that Go picks. Go also uses UTC without a word for a `TZ` that it cannot load.

**Fix.** One reader serves `--by`, `--until`, `--begin`, `--since` and `--at`. A time gets the date of its own zone. One that is skipped or repeated is refused with both of its readings, and so is a local time under a `TZ` that is not known.

**Cost.** A script that names such an hour must give its offset.

**Tests.** `TestAnOrdersTimesAreExactOrRefused` and `TestNoOtherFlagGuessesATimeWhenTheClocksChange`.
