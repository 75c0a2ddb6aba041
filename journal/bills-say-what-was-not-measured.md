# A bill is measured joules and the time that was not measured

## The problem

A job had one number, its joules. Time that nobody watched had to be guessed or dropped in silence. Four known issues followed: an adopted job with no agent, a task that ended with no agent, an ended task billed for later work, and the running time of a job on a node that never returns. Two earlier guesses at the missing energy were regressions. No exact figure exists, since the accelerators' counters do not say whose work they counted.

## The options

| option | verdict |
|---|---|
| Better guesses from the floors, as before | It recovered 95% of a gap if the agent came back within 10 s of the task's end, and under 95% otherwise. It could bill a task for others' work. Deleted. |
| The node counts its gaps, and sends that count | It was the design review's proposal, and my first plan. It is silent exactly where the node cannot speak: it dies, its file of counts is lost, or the leader dies holding a minute of its readings. Each would need a rule of its own. Not built. |
| **The node counts the time that its joules cover, and the state subtracts that from the time held** | Any loss, by any cause, shows as the difference. Chosen. |
| The same, with a slack of 2 s subtracted from each task's time | A gang of 1,000 nodes would have 2,000 s of slack, in which one node's long gap hides. Not built. |
| The same, where a task within 2 s of its own last meter counts as exactly that | Each task's slack covers only itself. Chosen. |

A task's time is its command's own, where the supervisor gives it. So a rank that starts late or ends early is no gap.

The applier keeps `Metering` only for attempts that a command of format 3 begins. Older attempts have meters with no time in them, and would seem wholly unmeasured.

## What a tester found

An independent tester (a model) found two things that I had got wrong, on real processes.

- "Any loss shows as the difference" holds only for time that the state knows a task held. An adopted job that began while its agent was down had a silent gap, since its time counted from the adoption. The node now gives the age of its note, and the wait counts if it passes 3 s.
- I took an end with no date, after any gap, for one that nobody saw. But an adopted job's end never has a date. The agent now says whether it was watching.

## What it costs

A task that ends while its agent is down is no longer billed for any of that gap: the bill is true, and less full. A meter on the wire gains one number.

## The evidence

All simulated. `TestNoGapInABillIsSilent` gives every job a known draw, kills, freezes and powers off nodes and leaders, and requires billed <= drawn <= billed + 500 W x unmeasured, to 2%. Faults that cost no measurement must show no gap. It passed 100 seeds, and catches three planted bugs.

## The rules in detail, as of 0.6.0

Up to a tenth of each task is taken for its start and end, and not for a gap, but at least 0.25 s and at most 2 s. A gap shows in full when its task ends. Until then, only what passes 150 s for each of the job's accelerators shows. Attempts that began under 0.3.0 or earlier have no such figure, and all the time under an agent of that release counts as not measured.
