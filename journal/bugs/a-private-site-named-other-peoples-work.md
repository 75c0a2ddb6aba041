# A private site named other people's work

**Found by** independent testers (models), in five ways.

- `splay nodes` and `splay events` told a stranger "for user alice alone: its prolog failed for job 1", with the script's output.
- A job's reason told a teammate its user's quota, what she held in a hidden project, and that a hidden job was hers.
- One event covered her jobs of three projects. One reader saw them all, and another saw none.
- `GetRoom` named other teams' gangs, with their namespaces.
- A fresh `splay up` was not private.

The new test also found that the event of a job's move names the project that it has left.

**Cause.** Texts were written for an operator and passed on as they were, and an event was judged by its first job. The test of privacy made each read with an empty request, on a site where nothing had failed.

**Fix.** Each job's reason, each event and each node passes through the caller's `sight` in `api/privacy.go`. An event about several jobs is cut into the runs that the reader sees, and from format 6 no event covers two projects. `splay up` founds a private site.

Storing the project in each event was rejected. It does nothing for the events that 0.6.0 stored, and it is wrong once `splay update` has moved a job. A reason is filtered by its topic, which the manual already lists, so a new sentence about a quota is covered too.

**Cost.** A confined reader is no longer told why a node is set aside for everybody, and finds a failed prolog of their own in `splay logs`. Such a reader's search looks up each job of an event about many, and the parts of one event share its id.

**Test.** `TestNoNodeTellsAStrangerWhoseJobsItRunsOrFails` and `TestATeammateIsToldNothingOfAUsersOtherProjects` in `api` make every call in the schema, with each of its switches, and look for a marker in the answers.
