# The sensors' noise made a kept curtailment "exceeded"

An independent tester (a model) saw it for six curtailments of seven.

**Cause.** A draw is held just under its limit, and any one reading over the limit was an excursion.

**Fix.** Each reading has the standard deviation that its sensors are stated to have. One that is over its limit is an excursion if it is six deviations over, or if a cumulative sum of the latest excesses says that they are no chance. Otherwise its time is unproven. It is never kept, and the figure is shown as it was read. A meter's readings are taken as they are.

| option | why not |
|---|---|
| A fixed tolerance | It would hide a small excess that lasts, and call the limit kept. |
| Store such a reading as equal to the limit | The figure would be false. |
| A new number in each stored row | 18f9e967 could not read the page during an upgrade. The mark is a negative surge, which the limit makes up for. |

**Cost.** A true excess of under three quarters of a deviation stays unproven. That is about 0.4% for one simulated node, and less for more. A slight excursion is dated from when it is proved, up to some seconds late.

**Test.** `TestNoiseAloneMakesNoExcursion`.
