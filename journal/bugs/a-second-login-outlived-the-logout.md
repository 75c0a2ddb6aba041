# A second login outlived the logout

**Found by** an independent tester (a model). After two logins and a logout, a copy of the first token still worked.

**Cause.** The second login overwrote the only file that named the first sign-in.

**Fix.** `splay login` writes the new token, and then signs the old one out. A Go client that is refused reads its file again and goes on with the new token, so a `splay wait` in another terminal survives.

**Cost.** A shell that was opened with the old token ends, and a running Python client must be made again.

**Test.** `TestASecondLoginEndsTheSignInThatItOverwrites` in `test/e2e`, and `TestACallOutlastsTheReplacementOfItsToken` in `client`.
