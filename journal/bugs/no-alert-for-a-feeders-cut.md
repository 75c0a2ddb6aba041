# No alert told that a feeder's cap was not in force

**Found by** a developer (a model), who read the rules.

**Cause.** The metrics had no cap in force for a feeder. They also left out the site's ordered cap until some cap was in force, so a site's first cap could stay pending unnoticed too.

**Fix.** Both are exported, and `SplayCapNotInForce` covers them. It does not fire for a feeder under a controller of an earlier release, which lacks the series.

**Tests.** The case of first caps in `monitoring/alerts_test.yml`, and `TestTheMetricsGiveTheRatingsInForce`.
