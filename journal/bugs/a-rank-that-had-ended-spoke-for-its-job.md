# A rank that had ended spoke for its job

**Found by** an independent tester (a model), on real processes.

One rank computed while the others rested and then exited. About one exit in 20 had the job ended as hung. In the other direction, a rank that exited during a hang made the job "compute again".

**Cause.** The leader compared the number of words with the number of live tasks, and a task's end reaches it before its last meter. That meter always said that the task worked.

**Fix.** Only live ranks' words count. A last meter says for how long its task had rested, and a rank that does not say so is taken to have worked until its end. Without that, the exit of the working rank would have ended its peers at once.

**Cost.** None.

**Test.** The three tests of `hang/ended_test.go`, and `TestATaskThatEndsInALullDoesNotSayThatItWorks`.
