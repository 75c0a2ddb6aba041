# An operator's revision of an event left the old order standing

An independent tester (a model) gave by hand the revision of an event that automation had ordered. Both curtailments stood.

**Cause.** A key was its orderer's own, except in a cancellation.

**Fix.** From format 4 an event's key is the site's. An operator's revision replaces anybody's, another's is refused while the order stands, and a copy from either changes nothing.

**Cost.** Once an operator has revised an event, automation is refused for that event until it is over.

**Tests.** `TestAnEventIsOneOrderWhoeverGivesIt`. In `TestAKeyNamesOneOrderAndOnlyALaterRevisionReplacesIt` the second orderer's key now has no revision, since that line had pinned the bug.
