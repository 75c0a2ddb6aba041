# Traffic that was recorded from 064e19d let somebody forge the servers' datagrams

An independent reviewer (a model) found this in the changelog, with no known issue.

**Cause.** That release's servers could use a nonce twice, which gives away the key that authenticates datagrams with that one nonce. Later servers chose better nonces, but still accepted any.

**Fix.** Every such nonce has eight zeros in its middle. 18f9e967 puts its keys' fingerprints there in the old envelope, and random bytes in the new. So a server refuses those nonces in both. Deriving a new key would have needed a step in the upgrade, which allocators cannot store.

**Cost.** No server of 064e19d is heard.

**Test.** `TestAServerTakesNoNonceThatAnEarlierReleaseMayHaveRepeated`, which seals with the true key in the forger's place.

**Still open.** Two clusters that 36032d4 or earlier founded with one key share their nodes' tokens until a rotation.
