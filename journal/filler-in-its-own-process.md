# The filler has a process of its own, and a context only while it burns

**The problem.** The guard opened a CUDA context on every card as it started, and kept it. NVIDIA's DeepOps has a Slurm epilog that kills whatever the driver lists on the cards after a job, and drains the node if anything is there 5 s later. On a stand-in driver that killed the guard, and found its successor.

| option | the guard | the epilog's second look | the delay of ballast |
|---|---|---|---|
| A context in the guard, always | is killed after every job | drains the node | none added |
| A context in the guard, only while it burns | is killed when a job ends, which is when ballast burns | drains the node | a context's creation |
| A process that is started for each burn | lives | drains the node, unless it stays away | the start of a process, of NVML and of CUDA too |
| **A process that stands by, with CUDA started and no context** | lives | finds nothing, since a killed filler has no successor for 30 s | a context's creation |

The context outlasts a least draw by 7 s, so that a job with a cycle of up to 6 s, whose least draw stands for only a part of each, pays that delay once. A least draw that stands keeps the context even while the job draws more, since the filler must act at the job's next fall.

**The costs.** Ballast on a card that has had none begins later. A job that has filled the card's memory leaves no room for a context, so the kernel is loaded again every 5 s; before, the filler had taken its memory first. Beneath such an epilog, a job's end is not bridged at all. And ballast that begins between the epilog's two looks is found by the second, which drains the node; splay cannot know of the first, so the manual asks that the epilog pass over the filler. A process for each card would lose only that card's ballast to a kill, but the epilog clears all of a node's cards, and each process would start CUDA again.

The filler leaves real time, since CUDA's start takes much processor time, and it would share the guard's priority.

**Not measured.** No real card could be had, so the time that a context takes to open is not known, and 7 s and 30 s are reasoned and not tuned. `tools/fillertrial` shows the delay on any card, and changes no setting.
