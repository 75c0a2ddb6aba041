# A second `init` replaced the operator's token

An independent tester (a model) moved `cluster.key` away for safe keeping, and ran `splay init` on the same folder again. It exited with 0, and replaced `operator.token`, `ca.pem` and `client.yaml` with those of a new cluster.

The command looked only for the key. It now refuses a folder that holds any of the four files. After an `init` that failed halfway, the operator deletes what it left.

`TestInitReplacesNoneOfAClustersFiles` shows it.
