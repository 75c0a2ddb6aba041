# A race of adopted and submitted jobs lost an agent, and no log said so

A developer (a model) ran `TestSlurmsJobsAreAsFastAsSplaysOwn` five times at once, beside the scripts of the known cases. One adopted site had a goodput of 0.7386, against 0.9627. Its logs showed only one recount, for watts that were unaccounted for.

**Cause.** At the floor a job runs at 0.477 of its speed, so 0.7386 is exactly the gang of 16 accelerators at its floor and the other 16 at full speed. One of the gang's nodes had gone silent for good. An agent that crashes, is killed or gets no answer leaves a line in the log, so this one had been told to stop. SIGTERM to one thread of that agent gave 0.7379, the same highest limits of 20,094 W, the same recount and the same silence.

Nothing in the test or in splay sends an agent that signal. The scripts that ran beside it are outside this repository and had no process ids of their own. As each ends, it sends SIGTERM to every process that it ever started, including those that it killed long before. The machine had 32,768 ids, an agent holds about 50 of them, and a signal to a thread's id reaches its process. So a reused id is the likeliest sender, though that signal was not seen. `TestKubernetesJobsAreAsFastAsSplaysOwn` shares the race, and is as open to such a signal. CI does not run those scripts.

**Fix.** An agent now logs that it has stopped, and why. A race that fails prints both sites' nodes and jobs. Its limits are as they were, and the fix costs nothing.

**Test.** `TestAPilotGoesFromTheShadowToGoverning` checks the line.
