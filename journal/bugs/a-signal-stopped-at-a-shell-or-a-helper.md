# SIGINT stopped at a shell, and a helper in Go took a script's notice

**How it showed.** An independent tester (a model), who was sent to break the fixes of 0.7.0, found two saves that were lost in silence, as in 0.6.0. `--signal INT` never passed `sh -c`. And a bash script with traps on USR1 and EXIT got nothing if any Go program ran beneath it.

**The cause.** A shell catches SIGINT while it waits, whether or not it has a trap, and Go's runtime catches every signal. Both looked like handlers.

**The fix.** SIGINT goes to the handlers beneath a shell first. A bash script that has a trap for the signal gets it even if a program beneath it did too.

**The cost.** A script that has a trap on EXIT and also passes the signal on gives its trainer two.

**The test.** `TestASignalGetsPastAShellAndToAScriptThatHasATrap`.
