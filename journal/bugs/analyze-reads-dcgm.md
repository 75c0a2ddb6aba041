# `splay analyze` gave wrong answers on DCGM's logs

**Found by** two studies (by models), which wrote logs in the formats that sites already keep.

## `dcgmi dmon` was read one column off

It names a card in two words, `GPU 0`, under the one heading `#Entity`. The reader had a check for rows that are wider than their header, but the spaces at the end of the header made one more, empty, cell. So 56 °C was taken for 56 W, or the card's number for its watts ("4 W on average", with a period of 0.81 s that was 100% steady).

The fault is of a kind: in a table that only spaces part, any value of two words or of none moves the later ones. So such a row must now have exactly one word for each heading, or the log is refused. DCGM's source (`dcgmi/DeviceMonitor.cpp`) gave the rest: the header returns every 15 rounds, and rows of MIG instances follow their card's, and would count it twice.

Reading by the headings' positions was the other option. It would take a card's name too, but only until an editor or a spreadsheet has touched the spaces, and then it would be wrong without a sign.

## Held readings passed for fresh ones

dcgm-exporter reads the sensor every 30 s, and gives that reading to every scrape meanwhile. A fleet at 3.2 U read as 0.9 to 2.2 U, and the note gave only the scrape's interval.

A hold shows as stretches of one exact value that are all of one length and have many different values. Each condition keeps out one false alarm: an idle card repeats itself in stretches of any length, and a made-up square wave has two values. Most of a node's cards must show it. The repeats are then dropped, and the log is judged by its true interval.

| true interval | before | now |
|---|---|---|
| 0.3 to 12 s | a note with the rows' interval, if that was over 0.3 s | the note gives the hold, and the line of the swing says that it is in doubt |
| over 12 s, held or not | periods of 215 to 514 s, which were beats between the jobs and the logger | refused, with the command that records a useful log |

A refusal loses the mean draw, which such a log does show. It was chosen because every other figure of the report is false for it, and a note beneath a table is easily missed. A held log of under about three holds, or one with no noise at all, cannot be told from a job that changes its level twice.

**Tests.** `TestDCGMsTableIsReadUnderItsOwnHeadings` and `TestATableWhoseValuesAreNotOneWordEachIsRefused` in `smilog`; `TestHeldReadingsAreNotTakenForFreshOnes` and `TestReadingsThatOnlyHappenToRepeatAreFresh` in `analyze`.
