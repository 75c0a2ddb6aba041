# A new leader started a victim again in the urgent job's room

**Found by** an independent tester (a model), on real processes. Two urgent jobs had preempted. One victim of the second was back in the queue while another still saved its work, and the leader was restarted. The new one started the first victim in the room that it had just left, and then preempted it again.

**Cause.** Which queued jobs had preempted was only in the leader's memory. To the new leader the second job had no victims, so no room was kept for it. [Claims in the order of the queue](claim-passed-a-higher-priority.md) did not mend this, since they too start from that memory.

**Fix.** A new leader reads it from the victims that are still stopping. Each one's latest event names the job that it makes room for, also in the state of c5e4e74, so nothing new is stored. The fences that the job had in view are not known, and those of the new leader's first look stand in.

**Cost.** A leader looks once at the jobs that are stopping as it takes over.

**Test.** `TestANewLeaderKeepsTheRoomThatVictimsHaveLeft` in `admit`.
