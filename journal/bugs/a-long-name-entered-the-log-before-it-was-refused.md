# A long name entered the log before it was refused

**How it showed.** An independent reviewer (a model) read that `Command.Check` has no case for `UpdateJob`, so that a project's name of 250 kB is stored on every controller before it is refused.

**The cause.** Each new command must be entered in several lists by hand, and nothing noticed an omission. A test by reflection then found the same in two more commands.

**The fix.** A command is checked for those before it is proposed. The cases cannot go into `Check` itself, which the applier also runs: an entry that 0.6.0 had refused later would then leave another state.

**What we did not do.** Giving every command one interface for its checks, subject and event would have touched each of over a hundred fields, while most were being changed for other fixes. Tests by reflection now notice the omissions, which was the aim. They cover a command's event, subject, text and format, each stored date, and each field of a request.

**The cost.** None.

**The tests.** `TestNoCallersCommandBringsUnboundedTextIntoTheLog` and `TestEveryCallersCommandHasASubjectOrSaysWhyNot`.
