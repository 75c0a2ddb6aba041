# SIGINT stopped at a shell, and a helper in Go took a script's notice

**How it showed.** An independent tester (a model), who was sent to break the fixes of 0.7.0, found two saves that were lost in silence, as in 0.6.0. `--signal INT` never passed `sh -c`. And a bash script with traps on USR1 and EXIT got nothing if any Go program ran beneath it.

**The cause.** A shell catches SIGINT while it waits, whether or not it has a trap, and Go's runtime catches every signal. Both looked like handlers.

**The first fix, which was wrong.** SIGINT went to the handlers beneath any shell, and a bash script with a trap got the signal as well as the programs beneath it. A second signal for a trainer was accepted as the cost. The next tester showed that both parts broke plain use. A script that passes USR1 on, as Slurm's users do, made its trainer begin a second save inside the first and crash. And Python always catches SIGINT, so a step beneath a script's own trap died of it.

**The fix.** SIGINT passes only a shell that is known to have no trap for it. A bash script with a trap gets the signal, and its programs in the background do not, since the trap can tell them. One in the foreground still does if the script has a trap on EXIT, because bash runs no trap until it ends.

**A file that dash runs.** Dash catches SIGINT with or without a trap, and exports no symbols, so its traps cannot be read. It does keep its script open, and splay now reads that. SIGINT passes unless the script may set a trap for it, or runs other text. At first that was a search of the text, [which was wrong both ways](a-scripts-traps-were-guessed-from-its-text.md). We first took the script to be at descriptor 10, which holds only if the shell has inherited none there.

**What is left.** A file that uses `.` or `eval` may have a trap from anywhere, so SIGINT stops at it as in 0.6.0. The other file has been closed by then, and its name is often in a variable. To pass the signal anyway would bring back the first fix's fault.

**The tests.** `TestASignalGetsPastAShellAndToAScriptThatHasATrap`, `TestATrapKeepsASignalFromTheProgramsThatItMayTellItself`, `TestAnInterruptGetsPastAFileThatDashRuns`, and the open `TestAnInterruptGetsPastAFileOfDashThatReadsAnother`.
