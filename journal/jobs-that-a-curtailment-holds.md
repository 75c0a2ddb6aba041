# Jobs that a curtailment holds

## The problem

The leader asked the curtailments about a start through the same callback as the ramp, after the admitter had found the job room. So a held job looked paced. It stayed at the front, nothing was backfilled, the jobs behind it blamed the swing budget, and it had preempted before anybody asked. An independent tester (a model) showed an empty site that would have stood still for 72 hours. Reading the code showed two more of the kind: a job never tried the nodes outside a curtailed feeder, and a job with no accelerator was not asked about at all.

## The options

| option | verdict |
|---|---|
| Keep the callback, and give its refusal an obstacle of its own. | It mends the reason. Forecasts and preemptions never reach the callback, so the vain preemption stays. Not built. |
| Treat what a curtailment leaves as one more resource, which is kept for the front job. | It is fair to a large job, but the resource is idle until a date that may be days away. Not built. |
| Ask inside placement, and take a held job out of the queue. | Chosen. Forecasts and preemptions obey it with no code of their own. |

A held job is looked at every second, one for each kind, so 100,000 like jobs cost one placement. The price is that small jobs can use up what the curtailment leaves while a larger one waits. That ends with the curtailment.

A job that lacks room has no placement to ask about, so the front job is also tried as if every job had ended. Accelerators that a staying job holds add nothing in that trial, since they are counted already.

## Jobs that will have ended

A running job's time limit now counts toward what an order is said to be short by, and toward starts. It does not lift the marks of preemptible jobs. A limit can be skipped across a step of the clock, and for an attempt that no supervisor has released only a leader enforces it, while a mark holds through an outage. The marks go when the job has ended.

## Nodes that any job wakes

What an idle node saves beyond its cards was credited only to a job that held all its cards. Two preemptible jobs on one node left the order short, and one with no accelerator was never shed. The last victim to leave a node now gets the credit, and the earlier ones cannot be spared.

## A clock that went back

Seeds 954 and 1106 of `TestCurtailedSearch` left a job held for minutes after every order was over. My guess was the queue's bug. In both, every controller had restarted and the site's clock had gone back by about half an hour, so the finished orders lay ahead again. The same step **lifted an order that was in force**, which no search had noticed. Such orders are now dated anew from the fact that they were given "in the future". Shifting by the known step, as time limits do, was not built: it would also move the orders from before a clock that was only briefly fast.

## OpenADR

A key belongs to its orderer, so a `DELETE` under another token matched nothing and succeeded. It is now refused, unless an operator sends it. Of 55 rewritings of the sample event, none was misread. One ordinary form was refused, a space in place of the `T` of a date, and is now read.
