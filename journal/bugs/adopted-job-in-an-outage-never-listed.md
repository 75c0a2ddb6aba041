# An adopted job that began and ended in an outage was never listed or billed

An independent reviewer (a model) found this admitted in the manual, with no known issue.

**Cause.** A node declared only its present work, and each declaration replaced the last. The epilog also deleted the job's note, so an agent that was down found no trace.

**Fix.** The agent keeps the work that left with no task in `missed.json`, and sends it with its declarations until the controllers say that it is on record. The epilog and `splay-kube` rename a note instead of deleting it, and the file's two dates give the job's start and end. The state joins the parts of a gang by their times, and bills all their time as not measured. It knows a repeat by the node and the start, and work that a call with no answer did adopt by that job's dates. At first the dates alone decided. But an agent that restarts takes work with no note to have begun just then, and would have had it billed twice. So it also says which work is older than itself.

| option | why not |
|---|---|
| Go on declaring the ended work until it is adopted, and then end it | The next job may have its accelerators, it would take watts, and its dates would be wrong. |
| Have the agent alone decide what was never adopted | It cannot know what became of a call with no answer. |
| Count the energy too | A meter belongs to a task, and there was none. The bill shows the gap. |

**Cost.** The state has an index of the adopted jobs by gang. A job that is shorter than the wait for its gang is now listed too. A gang has two records if one node's part is told as ended before another's is adopted, and each bills only its own part. Work with no note is still unseen while the agent is down.

**Tests.** `TestAdoptedJobsThatComeAndGoInAnOutageAreListedAndBilled` and `TestMissedWorkIsBilledOnce`.
