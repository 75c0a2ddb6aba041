# Ended sign-ins piled up

**Found by** a reviewer (a model), in the code.

**Cause.** Tokens were dropped only once there were 100,000, and the leader walks all of them twice a second.

**Fix.** From format 6, each sign-in drops those that have ended and that expired over a day before. Their events stay.

**Cost.** `splay tokens` no longer lists old sign-ins. Each sign-in walks the tokens.

**Test.** `TestSignInsThatHaveEndedDoNotPileUp` in `state`.
