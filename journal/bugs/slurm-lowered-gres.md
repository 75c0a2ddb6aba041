# Lowering a waiting job's Gres left it the wrong licences

An independent tester (a model) found that a job of `--ntasks 3 --ntasks-per-node 1 --gres gpu:8` kept 24 licences after `scontrol update Gres=gpu:1`. While mending that, a developer (a model) found the opposite. A job of `--nodes 2 --exclusive --gres gpu:8` fell to 2 licences after the same change, though Slurm still gives it all that its nodes have.

**Cause.** A job's record shows a plugin neither its tasks nor that it takes whole nodes. The plugin guessed from licences that the record did not explain. The first job thus looked exclusive, and the second did not.

**Fix.** At submission the plugin notes both facts in the job's `AdminComment`, as `splay-whole-nodes` and `splay-nodes=N`. The number is used only when `Gres` alone changes and the number still explains the job's licences, since a user's change cannot rewrite the comment. The words are added to a comment that the site's own plugin has set.

**Cost.** More jobs have an `AdminComment`. A job that was submitted under the earlier plugin, or whose comment an administrator replaces, is counted as before.

**Test.** `TestSlurmsJobThatAsksForFewerAcceleratorsGivesUpItsLicences`, which needs a real Slurm.
