# Every change is ordered unless it says why not

[Tickets](late-copies.md) were a list that each new call had to join. Independent testers (models) found nine ways in which a late call still undid a later one, nearly all in calls that were added after the tickets. A call with no ticket was dated by the age of its connection and by whether its controller had just been frozen, which could not see a proxy or a connection that had been used before.

## The rule

A change has one of three places in the order.

| the change | its place |
|---|---|
| goes in the log | A ticket from the log, checked against the marks of all that it touches. |
| alters only what one controller remembers, or needs no majority: `Reserve`, `StepDown`, `TrustDisk` | A stamp of that controller's run and clock, sent in the ticket's header. Every released client already follows that header, so none had to change. |
| came with no ticket | Before every other change. It is made if it would undo nothing even so, and is otherwise sent back with a ticket. |

A `StepDown` with no ticket is taken. It was refused at first, which broke plain scripts for no gain: a late one does only what any election may do.

The few commands that need no ticket are named in `NeedsTicket`, each with its reason. `TestNoChangeThatIsHeldUpUndoesItsOpposite` walks the schema, and fails for a call that it neither holds up past its opposite nor has a reason for.

## Options

| option | verdict |
|---|---|
| Refuse every plain change. | Simpler to explain, but it also refuses a first enrolment, a new token and a new curtailment, which undo nothing. The price of allowing those is that a plain script can work once and be refused the second time. |
| Let plain calls only lower a cap, for every kind of cap. | A late cut still undoes a raise, and drains and quotas have no safe direction. |
| Redirect a plain call to an address that holds its ticket. | Most libraries would follow it unchanged. But `curl` without `-L` would change nothing and exit with 0, even under `--fail`. |
| Tickets from the log for `Reserve`. | A connector calls all day, and each call would be an entry. |

## The cost

A plain `curl` that cuts a cap, drains a node or cancels by a filter now takes two calls. Each report of sources takes two entries of the log, where one that changed nothing took none. `Reserve` takes two round trips. The code that dated plain calls is gone.

## What is left

`ReportMeters` is a reading and not an order, and one that is held up is still taken to be as old as its `age_s` says. An `Adopt` that changes nothing leaves no mark, so an earlier one can still list work that has ended, until the node calls again.
