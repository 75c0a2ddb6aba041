# A crash was taken for a bad configuration

Found by an independent tester (a model). Go exits with 2 after a panic or a fatal signal. That is splay's code for bad input, which the packaged units never restart, and which tells a script that nothing changed.

**Fix.** Every command asks the runtime to end a crash with SIGABRT. Changing the units instead would have missed those already installed, and the scripts. A crash now prints every goroutine, and leaves a core if the machine allows one.

**Test.** `TestACrashBesideStandInCardsIsNotTakenForABadConfiguration`.
