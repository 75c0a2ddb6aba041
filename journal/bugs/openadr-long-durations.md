# OpenADR's months and years ended at the wrong time

An independent tester (a model) found that a limit for March was lifted 14 hours early, and that one of 400 days never ended and hid the limit after it.

**Cause.** A month was 730 hours, and anything over 366 days was for ever.

**Fix.** Months and years are added to the start's date, in its own offset. Only 100 years or more is for ever. From format 4 an event may end on any date.

**Cost.** An event that starts "now" is refused if it gives months or years, or lasts over a year without being endless. Reading it by the day's date would make a repeat of the event a different order.

**Tests.** `TestLongIntervalsEndWhenTheCalendarSays` and `TestOnlyAnEventMayEndMoreThanAYearAhead`.
