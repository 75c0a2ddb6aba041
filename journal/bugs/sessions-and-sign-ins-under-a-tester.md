# Sessions, sign-ins and the late signal, under a tester

An independent tester (a model) tried these on real processes, with PyTorch's build for processors and the provider `oidc-provider`.

| how it showed | the cause | the fix | the test |
|---|---|---|---|
| A trainer that ignores SIGTERM, and uses `faulthandler`, lost its loader at half of the grace, and so its save. It did so in 2 runs of 2, and in none of 2 after the fix. | The worker inherits a handler for SIGILL, which was taken to prove that it was no loader. | PyTorch's name for its workers counts first. | `TestANamedLoaderIsSparedWhateverFaultsItCatches` |
| `splay exec` of a script with `exec > >(FILTER)` printed nothing, and exited with 0. | Output was cut 250 ms after the command's exit. | With no terminal, the session waits for the output's end, as `ssh` does. The price is also that of `ssh`: a background program that keeps the output open holds the session. | `TestASessionWithNoTerminalWaitsForItsCommandsFilter` |
| An argument in Latin-1 reached the command with other bytes. | JSON replaces what is not UTF-8. | It is refused. | `TestBadRequestsAreRefused` |
| A server that had closed only its output got 0 bytes of 3 MB through `splay forward`. | The end of the output ended the session. | The frame `OutputEnd` passes a half-close on. | `TestAPortThatHasClosedItsOutputStillTakesInput` |
| A shell was hung up when its user became an operator, or left a project that its job was not in. | The check for a call that was admitted under older rights was applied to a session, which cannot be tried again. | A session goes by the present role. | `TestASessionOutlastsAChangeOfGroupsUntilItsUserMayOnlyLook` |
| With the provider down and the token expired, `splay logout` was refused. The sign-in came back with the provider. | Every call checked the expiry. | `SignOut` does not. | `TestASignInCanBeEndedWhileTheProviderIsDown` |

**A test that could not fail.** The first test of the second SIGTERM to an untraceable trainer saw none. The tests' debugger was splay's own tracer, which drops a second SIGTERM. It now passes every signal on. The seven wrappers still give one signal each, and the long save gets two, which is [a known issue](../../docs/reference/known-issues.md).

**What held.**

- Trainers with a loader saved for 14 s of a grace of 22 s: alone, under `torchrun` and under a script. Lightning saved for 13 s, with one rank and with two.
- A session had its task's account, cgroup and mounts, and was refused to another user and to an operator. It ended with its token, its attempt, its agent and its idle time, and outlasted an election.
- Exit codes, 30 MB of binary data, slow readers and 400 connections were right. Eighty sessions, of which half were killed, left no descriptor or process.
- Sign-ins outlasted a leader's death and an outage of the provider, and ended after a rotation and a restore. Of 28 variants of the provider's file, 20 gave the same result and 8 were refused with their cause.

**What was left.** A stop hangs a terminal up at once, so a trainer in `splay shell` has no grace, and the manual now says so. A second `splay login` replaces the first one's token in the file, but does not end that sign-in.
