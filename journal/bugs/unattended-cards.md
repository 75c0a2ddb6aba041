# Cards that nothing is in charge of

## The problem

Three ways were found to leave cards at full power while the controllers counted them at their floor: `splay floor` took a file with a mistake
and the word "shadow" in a comment for a shadow's; `splay calibrate` died of SIGHUP; and an agent and its guard were killed together. A pilot also
did not undo itself: it raised a site's 470 W limits to 667 W, and left the cards at their floor on going back to the shadow.

## Who lowers the cards when a process dies

| option | result |
|---|---|
| the service manager, as before | covers systemd and the container's script, but not an agent started by hand, nor `calibrate` |
| catch more signals | covers the terminal (SIGHUP, SIGTSTP, SIGPIPE), but not SIGKILL; kept, since it also stops `calibrate`'s load |
| a shell that waits on a pipe and then runs `splay floor` | not built. It must load NVML after the death, and nothing could find it to stop it flooring a node that was just given back |
| a process that holds NVML open and a lock, and waits for its parent's socket to close | kept. It floored eight stand-in cards 5 to 9 ms after the kill in three runs, for 9 MB (proportional set size) and no processor time |
| the controllers refuse to confirm a cut while a node is silent | not built. They cannot tell this from a partition, and one dead node would block every cut. They state the assumption instead |

The backstop is armed only after it holds its lock. Otherwise one that was starting while `unlimit` killed its guard could floor the cards after they were given back.

## Whose limit is it

A limit does not say who set it.

| option | result |
|---|---|
| record every limit at the first write, and delete the record on giving back | not built. A node that is upgraded, or whose data directory is replaced, would record its floor as the site's limit and stay there |
| look only while no guard can have written, and ignore the two values that flooring leaves | kept. Looking twice does no harm. A site whose own limit is exactly one of those two is misread |

The site's limits bound the agent's own idea of the peak and each order, but not the enrolled hardware: changing that would refuse every node already enrolled.

## Cards blamed in error

A card's record was cleared when its task ended, so the next task's floor was held against readings of the last task, and each reading was an offence.
In the test with a change of task every 2 s, all eight cards were blamed at the first change and charged 3.7 kW. Starting each record at the peak mends that by itself.
Counting a run of readings as one offence mends, by itself, the blame for a single late write. Ignoring all lone readings was tried and missed cards that overshoot by 14%,
so only a lone reading straight after a rest is ignored, which is when a V100 bursts. Neither the simulator (about 500 short jobs on 40 nodes) nor four live nodes (290 jobs) showed the
fault before the change.
