# `--ttl 0s` made a token that never expires

An independent tester (a model) gave `tokens create` a life that a script had worked out as zero, and got an `enrol` token that lasts for ever. The command took 0 to mean `never`. It now refuses 0, so a script that meant `never` must say so.

`TestATokensLifeCannotBeZero` shows it.
