# Three plain stores did not work

**Found by** independent testers (models), on real processes with Modbus plants of their own.

| how it showed | cause | fix | test |
|---|---|---|---|
| A store that stops late went from 50% to under 1% in a minute, on a sealed site with a steady giant. | Such a store must never be ordered to charge, so its target was the lowest that its charge less the stated error had been. Each time that it reached the target, the error came off again. | The error comes off once. The target then falls only with the charge itself. | `TestAStoreThatStopsLateIsNotRunFlat` |
| A plant with 15 of SunSpec's models and 40 ms for a request was never read. | The walk along the models had to fit one exchange, and began again after each failure. | The walk goes on in the next exchange. What it found is kept until the plant contradicts it. | `TestALongChainOfModelsIsWalkedOverSeveralExchanges`, `TestModelsThatHaveMovedAreLookedForAgain` |
| The band did not fit its 16-bit registers, and the status said that the plant did not answer. | The next exchange only read, succeeded, and cleared the error. | An error stands for 3 s, or until the plant holds an order. | `TestUpShowsItsStoreAndSaysWhenThatIsNotCountedOn` |

**The cost.** None that the published scenarios show. A late store whose reading of its charge jumps about within its error still loses charge with each downward jump, and splay still never recharges it on a sealed site. It is counted on only to take power there, which needs no charge.
