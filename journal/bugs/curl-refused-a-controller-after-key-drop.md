# After `splay key drop`, curl refused a controller that lacked the new key file

An independent tester (a model) found it, and it was a known issue.

**Cause.** `curl` cannot say which authority it trusts, so it was shown the old one's certificate until the key file arrived.

**Fix.** Between `use` and `drop` it is shown a certificate of the new authority, with a copy of that authority which the old one has signed. Either `ca.pem` verifies that, in Go and in `curl` with OpenSSL. An authority may now sign one other, within its own limits on names. The first idea was to have the new authority sign the old, which would work for existing clusters too. But that copy is public, and with it the holder of the dropped key could pose as a controller for good.

**Still open.** An authority of 18f9e967 or earlier may sign no other, so such a cluster's first rotation is as it was.

**Test.** `TestCurlCanUseEachStepsCAFileAtOnce`.
