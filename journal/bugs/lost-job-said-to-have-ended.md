# A job that a restore lost was said to have ended

An independent tester (a model) submitted a job after a backup, and restored. `wait`, `describe` and `cancel` then said that it had "ended too long ago to be remembered", so its owner had no reason to submit it again.

Every absent id up to the last one was taken for a retired job, and a restore raises the last one. The state now keeps the range that each restore passed over, which costs two numbers, and says of those ids that such a job is lost. The ranges of an earlier release's restores are not known.

`TestAJobThatARestoreLostIsNotSaidToHaveEnded` shows it.
