# A script's traps were guessed from its text

**Found by** an independent tester (a model), on real processes, in [an earlier fix](a-signal-stopped-at-a-shell-or-a-helper.md) of 0.7.0.

**How it showed.** `./run.sh -c cfg.yaml` had a trap on INT, but the notice went past it and killed a step in Python, which 0.6.0 did not. And SIGINT stopped at scripts with no such trap: under `sh -ec`, behind a symbolic link, or with the word "bootstrap", `--epochs 2` beside a trap on EXIT, or "source" in a comment. The new test also showed that it stopped at every subshell of a file.

**Cause.** Any `-c` on the command line was taken for the shell's. The script was found by its name, and was searched with regular expressions, which cannot tell a command from an argument or a comment.

**Fix.** Only the words before the first operand are options. The script is the first descriptor that the shell opened for itself, which its close-on-exec flag shows, and a subshell's is its parent's. It is parsed by `mvdan.cc/sh`, and only commands count. Whatever cannot be found, parsed or read without expansion counts as a trap, so SIGINT stops at the shell as in 0.6.0.

**Other ways.** To stop at every dash is the simplest, but loses the notice beneath `sh -c`. To signal dash and watch would end a script that has no trap. A small lexer of our own could be thrown by one apostrophe in a here-document, and would then miss a trap, which is the unsafe error.

**Tried again.** The next tester (a model) found that SIGINT still stopped at a comment in Latin-1, `&>` and `trap - INT`, which now pass. It stops at `sh -c '. ./activate; train'` and `busybox sh`, as in 0.6.0.

**Cost.** One more library. A script of over 256 KiB, or of zsh or ksh, is not read.

**Tests.** `TestOnlyAShellsOwnOptionsSayWhereItsScriptIs`, `TestOnlyAScriptsCommandsCanSetATrap` and `TestAnInterruptGetsPastAFileThatDashRuns`.
