# The notice killed a bash script with a trap on EXIT

**Found by** an independent tester (a model), on real processes of 0.6.0. The notice came while such a script ran a program with no handler. A job that needed 17 s of its 70 s failed with the code 138.

**Cause.** With a trap on `EXIT`, bash catches every fatal signal, so the kernel shows a handler. The supervisor knew that, and signalled the shell all the same if nothing beneath it had one.

**Fix.** The supervisor reads bash's exported array `trap_list` from its memory, and sends the signal only if the script has a trap for it. Never to signal such a shell would have been simpler, but a script with traps on both `USR1` and `EXIT` is a usual way to save. A search of the script's text would miss sourced files.

**Cost.** Where that array cannot be read, as for a static bash or another shell that catches every signal, the shell gets no notice signal. The log says so, and the job still has SIGTERM and its grace.

**Tests.** `TestAScriptWithATrapOnExitIsSignalledOnlyIfItHasATrapForThat`.
