# Two users could share a private id

Found by a model that read the code. The names `user13295` and `user13986` hash to one private id. A node refuses the second of the two that it meets, but on different nodes both ran, and could read each other's files on a shared file system.

The controllers now refuse a token for a new name whose id belongs to a known user or token. They cannot tell whether the nodes use private ids, so they refuse at every site, which costs about one site in 500 with 1,000 users one name.
A pair that already exists keeps its tokens, and the nodes' check stays for it.

`TestNoTokenIsMadeForANameWhoseIDIsTaken` shows it.
