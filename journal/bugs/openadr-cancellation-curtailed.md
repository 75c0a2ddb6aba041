# An OpenADR cancellation curtailed the site, or left the order standing

Independent testers (models) cancelled tomorrow's event as section 7.9 of the 3.1 User Guide says, and the site was curtailed at once. A notification whose operation was `Delete` was taken for an order.

**Cause.** The event's zero length was only a default for its intervals, and its start then meant now. No operation but `DELETE` was looked at.

**Fix.** The start `0001-01-01` with a zero duration, the event's or its period's, cancels whatever the intervals say. Where the guide's sections disagree this is safe, since a server that always wrote events so would have its first one refused for ending nothing. An unknown operation is refused, and so are two forms that could mean either thing.

**Tests.** `TestEachFormOfACancellationOrdersNothing` and `TestWhatCouldMeanTwoThingsIsRefused`.
