# A provider that refuses UserInfo could sign nobody in

**How it showed.** An independent tester (a model), who was sent to break the fixes of 0.7.0, used a mock provider that sends no `email_verified` and answers UserInfo with 401. Nobody could sign in. 0.6.0 did not ask there.

**The cause.** The mend for unverified addresses made UserInfo compulsory whenever the ID token is silent on that.

**The fix.** A refusal with 401 or 403 counts as no word on the address, as it does from a provider that has no UserInfo. Any other failure still refuses the sign-in. A setting for such providers would have locked their sites out at the upgrade until somebody found it.

**The cost.** None. A name still belongs to the first account that took it.

**The test.** `TestAProviderThatKeepsUserInfoFromSplayStillSignsPeopleIn`.
