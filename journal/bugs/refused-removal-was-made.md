# A change of membership was refused and made all the same

**Found by** an independent tester (a model), on real processes.

| how it showed | cause | fix |
|---|---|---|
| `RemoveController` was refused, and the controller was removed. | The change is proposed every 100 ms, and a later try's refusal was returned while an earlier try was in the log. | Once a try has been taken, the outcome is success or unknown, until another change of membership shows that try to be void. |
| Removing the leader while a follower was dead ended with "outcome unknown". | A follower proposed it, and the leader dropped its refusal. | The call goes to the leader, which refuses it, or hands on the lead and passes the call to its successor. A move takes the same path. |
| Replacing a site's only controller exited with 4, which says that nothing changed, and left two voters. | The leader would not remove itself, and `replace` returned that error bare. | The removal now succeeds. Any failure after the first step of `replace` or `trust-disk` exits with 3. |

Reading the code showed one more. Each try named the membership of that moment, so a controller that had stalled could add a member again after a later order had removed it. A change is now given up if that member has been changed otherwise, or the membership has moved on by more than one step unseen.

**Cost.** A refusal for want of a majority takes 0.7 s, since a new leader has yet to hear everyone.

**Tests.** `TestARemovalThatIsRefusedIsNotMade`, `TestALateAdditionUndoesNoLaterOrder` and `TestALeaderYieldsOnlyIfTheOthersCanDoWithoutIt` in `controller`; `TestTheOnlyControllerIsReplacedThroughItself` and `TestMistakenChangesOfMembershipAreRefused` in `test/e2e`.
