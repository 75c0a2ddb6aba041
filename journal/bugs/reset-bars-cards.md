# Healthy cards barred after a reset of their limits

Found by an independent tester (a model). One or two raises of a busy node's limits from outside took all eight cards out of service for an hour.

**Cause.** A card that passes its limit twice is blamed for a minute. The rule for taking a card out of service took that minute of blame for a minute of overdraw. Any two late limits did the same, such as those of a guard that was short of processor time.

**Fix.** Draw under a limit that the guard reports as changed is charged, but is no offence, and clears the card's record. Apart from that, the rule now looks only at cards that are over their limit at present, or whose offences add up to 5 s. The sum is needed because a deaf card under a job with a rhythm is never over its limit for 5 s in a row. A deaf card whose limit somebody also keeps changing is charged, and not barred.

**Test.** `TestOnlyACardThatKeepsPassingItsOwnLimitIsOverdrawing`.
