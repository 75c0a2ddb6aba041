# A group's project was not billed

**Found by** an independent tester (a model). An operator followed the page on sign-in, which did not say to create the projects. ada was told that she was in llm, and her job was billed to no project. With two groups she could be given no default, so a job that named no project ran outside both projects' limits.

**Cause.** A token's project counted only if it existed, and a default needed the project to list its user.

**Fix.** From format 6 a job is charged to its token's only project whether or not that exists. To refuse the job would have stopped every user of such a site at its upgrade. A default is taken if a token of the user's or one of the provider's groups names the project, and counts only while the submitting token does. So it ends when she leaves the group, which listing her would not.

**Cost.** A project that is deleted goes on being billed for the tokens that name it.

**Test.** `TestAMemberByTokenIsChargedToTheirProject` in `api`.
