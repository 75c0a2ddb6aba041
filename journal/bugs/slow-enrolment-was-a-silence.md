# A slow enrolment was recorded as a silence

**How it showed.** The events once had `node.silent` for a node that had only just enrolled, and was sound.

**Cause.** The leader counts a node's silence from when it first looks for it, which is when the node's record appears. But the enrolment is answered only once the node's floor is reserved, and the agent then stores its key and starts its guard. Whenever that took over 2 s, the node "fell silent".

| option | verdict |
|---|---|
| Count no silence until a node has been heard. | Admission and fencing use the same count, and a node that dies as it enrols would never be named. |
| Store whether each node has ever been heard. | It costs a stored field, and an entry in the log for each new node. |
| **Put off only the event, until a minute after the node has its floor.** | Chosen. A node that this leader has heard gets no such time. |

A new leader does not know whom its predecessor heard. So if a node dies in its first minute and the leader changes too, the event can be up to a minute late.

**Tests.** `TestASlowEnrolmentIsNoSilence` and `TestANewNodeFallsSilentOnlyAMinuteAfterItHasItsFloor`.
