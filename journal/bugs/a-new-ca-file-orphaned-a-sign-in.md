# A new CA file orphaned a sign-in

**Found by** an independent tester (a model). After a step of a rotation replaced `ca.pem`, every command said that no token was configured, `splay logout` too, while the cluster went on renewing the sign-in.

**Cause.** The token's file was named for a hash of the whole of `ca.pem`.

**Fix.** `splay login` also keeps a copy for each certificate together with the list of controllers, and clients read the latest. A name from the certificate alone was rejected: certificates are public, so another cluster could add ours to its CA file and be shown the token.

**Cost.** There are two or three copies of the token. If the CA file and the controllers both change, or 0.6.0 made the sign-in, the person signs in again.

**Test.** `TestASignInIsFoundAfterEachStepOfARotationAndByNoOtherCluster` in `client`.
