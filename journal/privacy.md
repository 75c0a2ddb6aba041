# A user sees their own projects

**The problem.** Every token that could see the site saw each job's name, user and project, and everybody's usage. A cloud's tenants must not.

**The decision.** The state has one switch. Founding a site sets it, and an upgrade does not, so no running site's users lose anything unasked. The API filters each answer by one type, `sight`. The dashboard and the command line only use the API.

| question | chosen | why |
|---|---|---|
| Is another project's job missing, or refused? | Refused, with no owner's name. | Ids rise one by one, so that a job exists is no secret, and "not found" would mislead somebody who has left a project. |
| Does a viewer see all? | Yes, unless its token names projects. | Monitoring and audits need a role that reads all and changes nothing. |
| Does an event store its project? | No. The job's record says. | Old events have none. The cost is that once a job is forgotten, only its own user sees its events. |
| Is there an index by project? | No. A list walks the jobs in short turns, as a search by label does. | It would cost every submission. A user whose projects have few of a million jobs pays for the walk, which I have not timed. |

A list of calls to filter would go out of date. So the test makes every call that the schema marks as free of side effects, and looks for a rival's names in the raw answers. It first requires twelve of them to show those names on an open site, so it can fail. Two leaks were in refusals and not in answers: a refused read of logs and a refused hold both named the job's owner.

What is still open is in [the page on security](../docs/concepts/security.md#privacy).
