# Signing out missed a tab

**Found by** an independent tester (a model). A tab that was on another site stayed signed in after Back, and signed the others in again.

**Cause.** Signing out was a message to the pages that were open.

**Fix.** It also leaves a mark in the browser's local storage, and a token that was kept under an earlier mark is forgotten. The token itself is still kept only by each tab.

**Test.** `TestSigningOutReachesATabThatWasElsewhere` in `dashboard`.
