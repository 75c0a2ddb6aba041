# A declined login flooded the provider

**Found by** an independent tester (a model). After `authorization_declined`, `splay login` made about 500 polls in 40 s at an interval of 1 s, and did not stop.

**Cause.** Only three codes counted as final. The rest became `unavailable`, which the client repeats at once at every controller.

**Fix.** Every refusal but `authorization_pending` and `slow_down` is final, as in RFC 8628, section 3.5. A provider that fails, or answers 429 or 5xx, lengthens the interval. The Go client tries each controller once for a poll.

**Cost.** Each failed poll makes that login 5 s slower.

**Test.** `TestAPollEndsAtARefusalAndSlowsDownAtAFailure` in `api`.
