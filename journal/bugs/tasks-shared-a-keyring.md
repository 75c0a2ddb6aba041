# Tasks shared the agent's keyring

**How it showed.** An independent tester (a model) found this on real processes. One user's job read another's key.

**The cause.** A session keyring outlasts a change of account, and whoever has it may read every key in it.

**The fix.** A task joins a new keyring before it changes account, and another afterwards, which its user owns. The first covers a user whose quota of keys is spent. Ambient capabilities are dropped too.

**The tests.** `TestATaskHasASessionKeyringOfItsOwn`.
