# A meter on a limit

A contract covers cooling too, so the cap must come down by whatever else is behind the meter. But the meter is the late, aggregated signal that this project exists to avoid throttling on. All figures here are simulated.

Commit a07b908 had one meter, on the site's cap. The sections down to "Left" are of that, and its scenarios are in that commit. The last is of what has changed since.

## The shape

| option | why not, or why |
|---|---|
| Steer the draw until the meter reads the cap | It is the late throttle, which locks a thousand like jobs. Not built. |
| Take the latest reading less the nodes' sum off the cap | At a lag of half a period the difference has twice the jobs' ripple, so it is the same loop. Every reading would also cost a log entry and a recount. Not built. |
| Average that difference, and move on evidence | The leader keeps the readings in memory, and writes only the result. On `twins-lag` that was 7 entries in the first five minutes, and then none. **Kept.** |

An unknown lag matters while the nodes' draw is moving: a late meter then shows too little other load on the way up, and too much on the way down, where acting on it would cut further. So each reading is paired with the sum at the shortest and the longest lag, which bounds the load. The figure rises only when the low bound is over it, and falls only to the high one. With the bounds taken away, a lag of 2.5 s left 6% of the load uncovered.

A reading that repeats the last is dropped. That one rule handles retries, pollers that outrun the meter, and a frozen meter, which becomes a silent one.

## What went wrong

| fault | cure |
|---|---|
| A new leader's first samples lack most nodes, and it kept the most for a minute. | Readings count only once there is a whole lag of history. |
| A meter with 5% of noise was followed down to 136 kW of a true 150. | The window grows to five minutes until the mean is good to 0.15%. |
| A leap was judged by three readings and fell short, and the minute's mean hid that. | The readings since a leap are judged by themselves. |
| Outliers were clipped about one median, which after a deep cut dragged good readings up. The figure went from 95 to 310 kW, where the load was 51. | Each reading is clipped about its own bounds. |
| **The bounds hid a real rise during a curtailment**, since 10 s of a ramp is 4% of the cap, and the jobs' swing counted as noise. 29 of 278 generated sites with a meter were over the cap for longer than the judge allows. | The swing is a probe: it cancels from the difference at the true lag. The lags that fit are used for rises, and the whole range for falls. |

Of 17 of those sites, fitting the lag by itself mended 11. The other six had faults of the controllers, and the judge had counted its 35 s from the rise even while nothing could be committed. It now counts from when there can be a leader. With both changes 3 of the 278 fail, by 0.3 to 8.5 s.

## Results

`twins-lag` has a period of 3 s. Here it has 2 MW of other load, and 2 MW more cap. Goodput and swing are from 280 s, when the figure has settled. R1 is the highest from 60 s, and about 0.03 is chance. None burnt ballast.

| meter | goodput | swing | R1 | kept |
|---|---|---|---|---|
| none, and no other load | 0.9836 | 205 kW | 0.034 | |
| on time | 0.9830 | 221 kW | 0.044 | 2.019 MW |
| 0.75 s late | 0.9835 | 187 kW | 0.032 | 2.008 MW |
| 1.5 s late | 0.9837 | 164 kW | 0.026 | 2.010 MW |
| 2.25 s late | 0.9830 | 219 kW | 0.036 | 2.004 MW |
| 3 s late | 0.9837 | 196 kW | 0.033 | 2.009 MW |
| 1.5 s late, with 2% of noise | 0.9835 | 234 kW | 0.038 | 1.984 MW |

In `twins-meter.json` the meter goes silent, freezes and reads nonsense, for 45 s each. Each time the figure went to the most after 30 s, and came back 23 s after the fault. R1 stayed under 0.05. At first 2.1% of the energy was ballast, burnt against those three cuts. A plain cut in the cap did the same at some phases of the leader's steering, and with the band mended it is 0.00%.

## Left

- The first approach from the most takes three or four minutes. Each fall lets the nodes rise, which widens the bounds.
- A meter that is read every 15 s was 15 kW short of a rise of 100 kW for 45 s.
- While nothing can be committed, the figure stands still.

## On any limit

The same gauge now runs for each limit that states a `meter`. What the wiring states as `other`, on the limit and beneath it, is the most, which is kept whenever the meter is not trusted. So a meter needs no second figure. A finding changes only its own limit: if it flowed upward, two meters in one chain would each count the other's correction.

The nodes' sum now comes from each rack once a second, where it came ten times a second, so a reading is also set beside the sum of up to 1.3 s later. With that wider range, on a sum that is in truth not late, a wild reading every 20 s raised the figure by up to 17%, where the narrow range kept it within 10%. That errs toward care, and was left.

100 like jobs with a period of 3 s, under a limit of 660 kW that states 180 kW of other load, with a meter 1.5 s late:

| the true other load | kept |
|---|---|
| 80 kW, after five minutes | 81.8 kW; goodput went from 0.893 to 0.969 |
| 130 kW, 15 s after the step | 136.6 kW |
| the same, after 100 s | 131.1 kW |
| the meter silent for 20 s | 180 kW |

The jobs' order stayed within three times chance from 20 s on. The scenarios have no meter, so the swing of this run was not judged.

## The rules in full

The manual gives only what a reader needs in order to act. These are the rules of 0.6.0 with their special cases.

- splay does not throttle jobs by a meter, because a late throttle pulls them into step. It averages the meter less the nodes' own draw over a minute or more, and keeps that and a small margin. An idle node draws less than its `base_w`, so unless it has a meter of its own, whatever its base does draw counts as other load, up to the stated figure. The result takes the place of all the `other` on the limit and beneath it, and changes no other limit.
- What is kept follows a large rise within about ten readings, even past the stated figure. A fall takes a few minutes, or ten if the end of jobs could explain it and more than `other` is kept. **Until it has caught up with a rise, the limit can be over by that much**, and with no majority of the controllers it stands still. So set `other_least` no further under `other` than the equipment can bear for that long. A busy node with no meter whose base comes up to `base_w` is such a rise too. With no `other_least`, all of the stated load is always kept.
- A reading is ignored if it repeats the last one, is far under the nodes' own draw, or is over twice the limit. After three times `meter` with no good reading, the stated figure is kept again, or more if more was. The same goes while any limit is reported down. A load over the stated figure is also kept through a restore and through later files, and a file that leaves its limit out is refused. To forget it, apply a file in which the limit has no `meter`.
