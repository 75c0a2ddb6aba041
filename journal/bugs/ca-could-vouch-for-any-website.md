# The CA could vouch for any website

An independent tester (a model) saw in the source that `ca.pem` had no name constraints. Whoever holds `cluster.key`, as every allocator does, could pose as any website to a browser that had imported it.

`splay init` now limits the authority to TLS, and to `splay.invalid`, `localhost`, private addresses and the hosts of `--controllers`. A host of one label has the names beneath it excluded, since `dev` is also a top-level domain. A controller leaves out of its certificate any host that the authority cannot vouch for, because one such name would void the whole certificate for splay's own clients too.

A second, constrained certificate for browsers would have covered old keys as well. But it needs a new command, and leaves `ca.pem` as dangerous as before.

The cost is that curl and Prometheus reach a controller at a name that came after `splay init` only by asking for `controller.splay.invalid`, and a browser only through `splay dashboard`. A `ca.pem` of an earlier release is already in its users' hands, so it stays as it is, and the manual says so. No change to splay can take a constraint to a browser that already trusts the old file: only its owner can remove it. `TestAnEarlierReleasesKeyCannotPoseAsAWebsite` shows that, and is expected to fail.

`TestTheKeyCannotPoseAsAWebsite` shows the fix.
