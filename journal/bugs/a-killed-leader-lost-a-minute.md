# A killed leader lost up to a minute of readings

**Found by** an independent reviewer (a model), from a caveat in the manual. It was wider than the caveat said, since 256 meters lost up to 16 s too.

**Cause.** The series are spread over pages, and the time between two stores of a page was multiplied by their number, to keep the rate of writing the same on any site.

**Fix.** Every page that has grown is stored each second. The pages still take turns, within that second.

**Cost.** The rate of writing now grows with the site. With 12,000 named limits their pages are stored 64 times as often as before, and with 256 meters 16 times. The file is no larger, since a page replaces itself. A site with up to 256 limits and 16 meters writes as before.

**Test.** `TestAKilledLeaderLosesOnlyItsLastSecondOfManySeries`.
