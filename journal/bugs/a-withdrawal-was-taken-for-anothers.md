# A withdrawal was taken for another token's

**Who found it.** An independent tester (a model), on real processes. 18f9e967 did not have it.

**How it showed.** One token passed a utility's event on for the site, and another for a feeder. Both then passed its deletion on, which names no feeder. The second was told that its order had been given already, and its feeder stayed curtailed. In the other order, it was refused as "not yours".

**Cause.** The fix that made an event one order whoever gives it compared a withdrawal with the records of the scope that it names. Those were the other token's.

**Fix.** A withdrawal that has anything of its giver's to end goes straight to ending it, as an operator's already did. It costs nothing.

**Test.** `TestAWithdrawalEndsItsGiversOrderThoughItNamesAnothersScope` fails in both orders without the fix.
