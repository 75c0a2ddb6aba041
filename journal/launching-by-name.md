# A launcher asks after its command by name

## The problem

`splay rsh` stands in for `ssh`, but its link ends with either agent and with the controller. 0.6.0 took a lost link for success, so that `mpirun` would outlast those, and [a job whose worker was lost was done](bugs/rsh-called-a-lost-worker-done.md).

## The options

Only the last was built.

| option | what it loses |
|---|---|
| Exit with 255 at a lost link, as `ssh` does | Every restart of a controller or an agent would end the MPI jobs that pass through it. |
| Never exit after a lost link | A launcher that waits for its worker would hang until the time limit. |
| Hold one session for the command's life, and resume it | A node has 512 places, so a flat launch on more nodes would never finish. Each held session's beats cost a controller's pace 4 KiB a second, so 16,384 of them would take all of it. |
| **Name the command, and ask again** | Chosen. A session lasts 30 s, and the pause between two grows to a minute with the command's age. By that arithmetic, 32,768 waiting launchers come to about 360 sessions a second, and hold a third of that number open. That has not been measured. |

A name also makes the start safe to repeat, so an agent's restart during a launch costs only time.

## Why a call travels as a command

The first plan was a new field in the request. But a controller of 0.6.0 refuses a field that it does not know, and agents are upgraded first, so every MPI job would have failed until the last controller was upgraded. The verb and the name are therefore the shell's `$0`. A supervisor that knows no calls runs the line, so a second question carries an empty line, and cannot start the worker twice.

## Idleness

A shell's job needs the word of all of its ranks, and of their accelerators.

| option | what it loses |
|---|---|
| The leader judges, from the lulls that find hangs | A lull is hidden while a limit holds a card near its floor, which is where an idle card is kept. It would also need new fields in every node's report. |
| A task works while it has a card's device open | A notebook that holds a context overnight would never end. |
| The agent tells the supervisor on its line | A supervisor of 0.6.0 reads an unknown message there as a deadline. |
| **The supervisor asks, with the same calls** | Chosen. Every failure reads as "may work", and so does the line that an old supervisor would run. |

A card rests in the lowest tenth of its range from idle to peak, with no throttle flag and no utilisation. That tenth is a guess at what a loaded context draws, and was not tried on a real accelerator.
