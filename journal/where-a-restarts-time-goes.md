# Where a restart's time goes

A dead node's last term now counts from its last call and its last read, and not from when it was given up. A giant keeps its place in the corridor between two attempts. `scenarios/live/wide-gang.json` measures both.
