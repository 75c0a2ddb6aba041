# Three kinds of log were silently misread

**Found by** independent testers (models).

| how it showed | cause | fix |
|---|---|---|
| With legends such as `GPU 0 - gpu01`, a plan was a fifth too large. | The last "gpu" with a number was taken for the card. | One with a space or a colon is the card. A legend that could be read either way is refused. |
| A German spreadsheet's `1.170` was read as about one watt. | A point was always decimal. | A log is refused if every point in its powers could group thousands, and the others are whole numbers or no card could draw so little. |
| Logs through the end of summer time gave twice the draw. | Times that go back were taken for a second node's. | A step of just an hour is refused, unless a header comes with it or it leads back to the log's start. |

I first meant to refuse every `1.170`, as `1,170` is. But DCGM writes three decimals, and small cards idle at 9.123 W.

My first rule for legends also refused `gpu01 - GPU0`, which had been read rightly. A second tester (a model) found that.

**Cost.** Such logs must be saved again.

**Tests.** `TestALogThatWouldBeMisreadIsRefused` and `TestAHostMayBeNamedLikeAGPU`.
