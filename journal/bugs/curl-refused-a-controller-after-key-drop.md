# After `splay key drop`, curl refused a controller that lacked the new key file

An independent tester (a model) found it, and it was a known issue.

**Cause.** `curl` cannot say which authority it trusts, so it was shown the old one's certificate until the key file arrived.

**Fix.** Between `use` and `drop` it is shown a certificate of the new authority, with a copy of that authority which the old one has signed. Either `ca.pem` verifies that, in Go and in `curl` with OpenSSL. An authority may now sign one other, within its own limits on names. The first idea was to have the new authority sign the old, which would work for existing clusters too. But that copy is public, and with it the holder of the dropped key could pose as a controller for good.

**Older keys.** An authority of 18f9e967 or earlier may sign no other. For such a key, `drop` first tells each controller, by a handshake for a name that only the new key gives, and the controller then shows `curl` the new certificate. Putting the old certificates themselves in `ca.pem` was rejected, since they change at every start and browsers take only authorities.

**Cost.** The notice is kept in memory. A controller that misses it or restarts is as before until its key file comes. A `curl` that has only the old authority is refused from `drop`, and not from the copy.

**Tests.** `TestCurlCanUseEachStepsCAFileAtOnce` and `TestCurlCanUseEachStepsCAFileWhenAnEarlierReleasesKeyIsRotated`.
