# A pasted secret was cut, and was said to be set

**How it showed.** An independent tester (a model) pasted 6,000 bytes at the prompt, and 4,095 were stored. Of a key file of three lines, `{` was stored, and the user's shell showed and ran the rest.

**The cause.** The prompt read one line in the terminal's canonical mode.

**The fix.** It reads in raw mode, and asks the terminal to mark pastes. A line break ends the value only outside a marked paste, and only if nothing follows within a second. To refuse more than one line was the other choice, but the rest must be read in any case, to keep it from the shell.

**The cost.** The prompt returns a second after Enter. A terminal that marks no pastes gives no sign of one that stalls for longer just after a line break.

**The test.** `TestAPromptTakesTheWholeOfWhatIsPasted` and `TestASecretThatIsPastedAtItsPromptReachesAJobWhole`.
