# Who renews a sign-in

## The problem

Operators issued every token by hand, and users' tokens never expired. A person who left the company kept the site until somebody remembered. The aim was sign-in by OpenID Connect, in which no call, lease or running job waits for the provider.

## The options

All were weighed on paper, and only the last was built.

| option | what it costs |
|---|---|
| Each call carries the provider's ID token, as in Kubernetes. | Every controller needs the provider's keys in time, a token cannot be revoked, and groups are as old as the token. |
| The client keeps the refresh token, and exchanges each new ID token for a token of splay's. | The renewal is written three times, in Go, Python and the page, and `curl` gets none. A command that starts after an hour's pause must wait for the provider. Two commands at once spend one refresh token twice, which many providers take for a theft, so the file needs a lock. The page needs a redirect address, CORS and a wider content policy. |
| The client asks a controller to renew, with a sealed refresh token. | The controller is the only OAuth client, but the other costs stay. A client that gives up on a slow call loses the rotated refresh token. |
| **The leader keeps the refresh token, and extends the token's record.** | The secret in the user's file stays the same for up to a week. |

The last cost is smaller than it looks. In the other designs the refresh token lies in the same file as the short token, so whoever can steal one has both. Only a leak of the header alone is worse. In return, no client changed but to find the file, a shell outlasts a renewal, one revocation ends a sign-in for good, and a person who leaves a group loses its rights without making a call.

The rights are read from the record on each call, by the look at the state that revocations already use. So a controller that is cut off can serve an old role, but only until the old expiry, and it takes no change.

## Smaller choices

- **The device flow for the page too.** It needs no redirect address for each controller, and the page goes on calling only its own server.
- **No cache of the provider's keys.** A renewal makes three requests where one would do. A thousand people then cost the provider three requests a second, and a withdrawn key counts at once.
- **The name is `email`.** OpenID Connect says that `preferred_username` is neither unique nor stable, and a name here owns jobs and secrets. `sub` is safe, but nobody could read a list of jobs.
- **The time left is a span.** A step of the site's clock already moves each token's expiry, so nothing else has to move.
- **The ID token's expiry goes by the site's clock**, like every other decision.

## What is left

A leader that dies between the provider's answer and its record loses a rotated refresh token. The next leader's try is refused, and that person signs in again. The provider and the log cannot commit together. The gap lasts for as long as the provider takes to answer, and one commit more.

Callers with no token could [use up everybody's sign-ins](bugs/a-loop-used-up-everybodys-sign-ins.md), which is mended. [Who owns a name](who-owns-a-name.md) has the later design of names and rights.

The tests use a stand-in that rotates refresh tokens and can forge its answers, and the npm package `oidc-provider` in real browsers. No commercial provider has been tried.
