# An `enrol` token can make up nodes

An independent tester (a model) saw in the source that the token which lies on every new node can enrol nodes that do not exist. Such a node can reserve all the watts above the others' floors, is given jobs with their environments, and names the host that a fencing command is told of. [The wiring](../credentials.md) now ends it for every name that is not listed; this entry has the options that came before.

The controllers know nothing of a new node but its token and its own word, so they have nothing to tell a real one by. These ways were considered, and none was built:

| option | why not |
|---|---|
| One node for each source address, or a host that must match it | The thief is root on a node and can choose its address, while real nodes behind a NAT or with two networks would be refused. |
| The agent deletes the token once it is enrolled | The file is the operator's, and is often in an image or a read-only secret. Removing a node and enrolling it again needs it. |
| A limit on one node's floor | Many small nodes reserve the same. |
| An operator approves each node, or each token names its nodes | This would end the hole, but every site's way of adding nodes would stop working until it changed. |

What narrows it is that the token expires after a day by default, that it can be revoked, and that a made-up node shows in `splay nodes`.

A second attempt looked at the fencing command's host alone, and at bounds that need no new step.

| option | why not |
|---|---|
| Withhold a host that another node or a controller has | Another name for the same machine evades it, and machines that splay does not know are not covered. |
| Pass the address that the enrolment came from | Behind a NAT that is the gateway, which the command would then power off. |
| Pass a host only once its log server has shown the node's certificate | Most commands find the machine by the node's name, which is just as much its own choice. |
| Refuse an enrolment whose floor leaves the running jobs too little | It refuses every true node that joins a busy site. |

Each fails for one reason: only the site's inventory knows which machines exist, so a fix must make the operator name them.
