# A revoked token took a backup

An independent tester (a model) cut a controller off, revoked an operator's token, and twenty seconds later took a stale backup with that token. It held a user's secret.

A controller without a majority cannot know of a revocation. It cannot refuse such backups either, since they are how a cluster that has lost its majority is rescued. So it now encrypts them, with AES-GCM under a key derived from `cluster.key`, which a restore needs anyway. `GetJob` gave away the same environments one at a time, and now leaves them out once the controller has been out of touch for 2 s.

The cost is that an earlier release cannot restore such a backup, and that `describe` shows no environment during an outage. Such a controller still serves jobs' commands and output, which users need most in an outage.

`TestACutOffControllerGivesARevokedTokenNoEnvironment` shows it.
