# Nodes that enrolled after a restore renewed their keys minutes late

**Found by** an independent tester (a model). The only node of a site had not renewed after 45 s.

**Cause.** A node waits by its id modulo 150,000, which was once the number of ids that a restore passes over. That number had become 250,000.

**Fix.** The modulus is 50,000, which divides both.

**Cost.** On a site of over 50,000 nodes, up to 2,500 ask in a second, and not 500.

**Test.** `TestARestoreDoesNotDelayARenewal`.
