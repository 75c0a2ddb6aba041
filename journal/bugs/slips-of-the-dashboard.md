# Slips of the dashboard

An independent tester (a model) used it in Chromium as a new user would.

| how it showed | cause | fix | test |
|---|---|---|---|
| A link to another project's job signed the user out, and again at each sign-in. | Any `permission_denied` was taken for a bad token. | The page says what was refused. Only a refusal of the token itself signs out. | `TestAForbiddenPageSignsNobodyOut` |
| A held Enter cancelled a job. | The key's repeat was the second press. | A repeat presses nothing. | `TestAHeldKeyCancelsNoJob` |
| Rank 1's output passed for rank 9's, and no attempt was named. | The rank was clamped in silence. | The heading names the rank and the attempt. | `TestTheOutputSaysWhoseItIs` |
| A silent node's output said "no controller answered". | The gateway waited 2.5 s, and a controller waits 5 s for the node. | The gateway and the page wait longer for output. | `TestTheOutputNamesItsSilentNode` |
| On a phone, ranks and attempts had no headings. | Their cells lacked the class that labels them. | They have it. | `TestTheOutputSaysWhoseItIs` |

Five smaller changes have no test of their own. A job's page names its project, says that it is loading the output until it knows that there is none, and stops asking a gateway for ranks that it does not relay. The queue's count says that it is of the whole site. A curtailment with no end lasts until "somebody ends it".

The page still shows only the latest attempt's output, and `splay logs --attempt` has the others. [The known issues](../../docs/reference/known-issues.md) list the faults that are left.
