# Who owns a name, and when a right ends

## The problem

Testers (models) signed in as another person in two ways, and kept withdrawn rights in six. Each case had its own line of code, but there were two causes. splay took a name for a person, and it left changes of the provider to a loop that waits for the provider.

## Names

All were weighed on paper, and only the last was built.

| option | what it costs |
|---|---|
| Name each user by `sub`. | Nobody can read a list of jobs, and every site's jobs, quotas and secrets lose their owners. |
| Compare a new sign-in with the name's live ones. | It needs no new format, but a leaver's sign-ins have ended by the time that a newcomer gets the address. It serves only during an upgrade. |
| Bind the name, and refuse only while an issued token is valid. | Revoking a leaver's token would hand their secrets to the next account. |
| **Store the owner with the user, until an operator frees the name.** | It needs a new call, and a step for the operator when an issuer changes. |

Freeing keeps the name's secrets. The same person with a new subject needs them, they cannot be got back, and an operator can delete them first.

Format 5 dropped the subject when a sign-in ended. A name with only such sign-ins therefore goes to the next account. To lock all those names would have sent everybody who was away for a week to an operator. An independent tester (a model) then read a secret under such a name, so those that have secrets or an issued token are locked: `TestANameWhoseSignInsEndedBeforeTheUpgradeIsHeldByItsTokenOrItsSecrets`.

## Withdrawing a right

| option | what it costs |
|---|---|
| Wake the leader's loop at each change. | It still waits for the provider, and misses `off` followed by `set`. |
| End every sign-in at any change. | Adding a group signs the whole site out, and ends its shells. |
| Work the rights out at each call. | It cannot make `off` last, nor record an event. |
| **Store each sign-in's groups, and let the applier bring all into line.** | The command walks the sign-ins. |

Only the groups that the site admits are stored, since a person can be in hundreds. So the applier cannot know whether somebody who has lost their last group is in one that the same command has added. Such a sign-in is suspended, and the provider's next answer restores or ends it. Sign-ins of format 5 have no groups, and are suspended if a group that could have given their rights has changed.

An answer can be on its way while the description changes. The first idea was to refuse it, by raising the session's count of renewals. That would lose the refresh token in it, and so end the sign-in. The command now carries a digest of the description that it was judged by, and an outdated one keeps only that token.

A shorter `ttl` could expire most tokens at once, and hang up their shells while the leader renewed them. So an overdue token becomes due, and keeps three quarters of the new `ttl`.

`TestNoSignInHasMoreThanThePresentDescriptionGives` holds sign-ins and renewals up among changes, on 200 seeds. With each of four parts of the fix taken out, it fails.
