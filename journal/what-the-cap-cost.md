# A job says what it lost, but nobody has seen it run at full speed

**The problem.** A researcher (a model) ran 60 s of work in 69 s, and the job's record had no trace of the cap. The aim was a figure within a quarter of the truth for nine jobs in ten on `rough`. **It reaches 56%**: 143 of 256 jobs on four seeds.

Every figure is simulated, on `rough` cut to a twentieth: 64 jobs with 270 s of work each. The truth is a job's running time less its work. It is 9 s for the jobs that are bound by memory, and 20 to 37 s for the others.

## The design

Each node records how long its task computed under each limit, and costs that with the speed curve which it learns anyway. The count travels with the energy meter, as a total, so a lost or repeated datagram changes nothing. The leader takes the slowest task of a gang, names the cause by what holds that feeder down, and stores the sum with the bill.

## The options

One seed. The last three columns are the median of the estimate over the truth.

| estimate | within a quarter | bound by compute | mixed | bound by memory |
|---|---|---|---|---|
| The curve as it stood at each moment | 24 of 64 | 0.72 | 1.13 | 1.99 |
| the same, with 1,800 s of work | 29 | 0.81 | 1.13 | 1.79 |
| All the time costed again with the last curve | 33 | 0.92 | 1.13 | 1.58 |
| the same, with 1,800 s of work | 34 | 0.93 | 1.09 | 1.72 |
| The true curve, from an oracle | 60 | 0.96 | 1.00 | 1.00 |
| The last curve, with probes of ±20% of peak for a quarter of the time | 49 | 0.94 | 1.03 | 1.23 |
| The last curve, with such probes all the time | 63 | 0.96 | 1.00 | 1.03 |

So the counting is right, and the error is in the curve. A job under a cap seldom sees its peak, and the curve up there is an extrapolation that leans on what is assumed of any job. I expected long jobs to learn it, but the probes stop once the slope at the job's own limit is known.

Wide probes do meet the aim, and were rejected. Speed is concave in watts, so they raised the mean loss from 19.2 s to 22.7 s and to 35.5 s, which is 1.1 and 5 points of goodput. No job should lose more in order to be told its loss more exactly. The estimate is the third row's.

A job that drew 350 W under a limit of 600 W was at first said to lose 3%, by the assumed curve. Time in which a task draws under 70% of its limit now costs nothing.

## A range in place of a figure

One figure stayed wrong for the jobs that lose least: one that had lost 0.1 s was said to have lost 2.9 s. The command line hid the figure, but the API gave it bare. No better curve can be had for nothing, so the job now gives a range.

A node already keeps the deviation of its candidate curves, so the deviation of the loss costs two more dot products. It travels with the meter, and is stored from format 5. I ran 336 jobs of 180 s under three caps, with seven kinds of job:

| kind of job | the one figure is within a quarter | in two deviations | in three |
|---|---|---|---|
| the default curve | 48 of 48 | 48 | 48 |
| bound by compute | 47 | 47 | 48 |
| bound by memory | 5 | 36 | 45 |
| flat from 30% of peak | 0 | 29 | 48 |
| with a jitter of 8% | 27 | 47 | 48 |
| drawing 70% of peak | 31 | 48 | 48 |
| with no rhythm | 31 | 41 | 42 |
| all | 56% | 88% | 97% |

Three deviations were chosen from these same runs. The range is wide: a job bound by compute that lost 91 s says about 55 to 119 s. A job with no rhythm learns no curve, and its misses are all too low. The sums of `splay usage` are still of the single figure, and are marked as estimates.

A range from concavity alone was considered and not built. Its lower end is 0 for any job that has had a steady limit.

**Not tried.** A job of many hours could have one phase in a hundred at its peak for next to nothing, if the evidence were kept for longer than today's 200 phases. The accelerator's clock would also bound the loss, but the plant has none.
