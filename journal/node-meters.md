# A node's own meter earns refunds

Every figure is simulated, on rough 700 W cards under a cap of 1.29 MW that is rated 1.25 for 10 s. A node has eight cards and a stated base of 3 kW. We assume that it really draws 1.26 kW idle and 2.16 kW busy, and 6% of its cards' draw; no real node was measured. Its meter gives a mean over 1 s, 0.5 s late and wrong by up to 3%. The ratio is the nameplate over the cap. On a *full* site every card trains. On a *mixed* one 15% are idle and 17% draw little.

## The problem

The plant's nodes always drew their whole stated base. With the truer one, splay at a ratio of 1.47 drew only 87.6% of its cap. A study found that true speed curves, exact energy and steady limits would together fit 2% more cards, and an exact meter 7%. That trial trusted its meter at once, and allowed for no lag.

## The options

| design | verdict |
|---|---|
| Charge the last reading less the cards' readings, as the trial did | Unsafe. A frozen meter goes on paying, and one edge of a job moves the difference by ten times the watts at stake. |
| Bound each reading by its worst alignment with the cards' history | Safe and useless, by arithmetic: the doubt is 5 kJ a reading, and the gain 0.4 kJ. |
| A second bucket on the meter alone | It loses the cards' sensors as witnesses, and must assume the worst of the last 2.5 s. Not built. |
| Go on charging the stated base, and refund what runs of readings prove | Chosen. The errors of consecutive readings cancel, so the 5 kJ is withheld once. A meter that fails only stops earning. |

The proof is in the comment of package `nodemeter`. Nothing in the Book or the leases changed. The leveller still counts the stated base, and only its target rises, so the swing's band governs that rise and sees no false step when a meter comes or goes.

## What it gains

Each change is by itself, on seed 21. No promise broke, and no ballast burnt.

| site | change | goodput | slowest job | swing | mean draw |
|---|---|---|---|---|---|
| full, 1.47 | no meter | 0.897 | 0.78 | 1.0 U | 87.6% |
| | **the meter** | **0.956** | 0.89 | 1.7 U | 95.5% |
| | an error of 0; 1%; 5% | 0.966; 0.963; 0.946 | 0.92; 0.90; 0.88 | 1.3 to 1.6 U | 97.5; 96.9; 93.7% |
| | a lag of 1 s; 2 s | 0.954; 0.897 | 0.89; 0.77 | 1.4; 0.9 U | 95.1; 87.6% |
| | means over 5 s | 0.957 | 0.88 | 1.6 U | 95.6% |
| | means over 0.5; 0.25; 0.1 s | 0.946; 0.918; 0.899 | 0.85; 0.81; 0.78 | 1.1 to 1.5 U | 93.7; 89.9; 87.8% |
| | a rating of 1.1; 1.4 | 0.898; 0.958 | 0.77; 0.89 | 1.0; 1.5 U | 87.6; 95.9% |
| mixed, 1.70, where 0.845 is full speed | idle floors alone | 0.752 | 0.67 | 1.3 U | 83.3% |
| | the meter alone | 0.743 | 0.66 | 1.1 U | 82.3% |
| | **both** | **0.815** | 0.82 | 1.7 U | 92.0% |

The highest ratio at 95% of full speed, from two runs near each:

| policy | full | mixed |
|---|---|---|
| an equal cap | 1.16 | 1.22 |
| a slow loop on the same meters, which guarantees no cap | 1.45 | 1.77 |
| splay, on two seeds | 1.49 | 1.74 |
| the best fixed limit, chosen with hindsight | 1.53 | over 1.82 |

The fixed limit draws 101% of the cap, since a run of 240 s lets it spend the rating's energy once.

## What failed, and wrong guesses

- I expected the meter's 3% of the *whole* draw to cost the target, since the trial had taken 3% of the base alone. It costs a point. The meter also refunds the margins that the bucket adds for noise and edges.
- The search found that a meter whose window slides, polled slowly at half of a job's period, errs the same way in every cycle. It was 790 J too full after minutes. Such a reading now pays for the doubt in its own date.
- The search did not catch a refund into a bucket that had been full. That needs the base to rise just as the borrowing starts, so a scripted test has it.
- I thought a quicker meter must be better. The plant's meter has no noise, so a quick one repeats itself through every steady phase. A repeat cannot be told from a freeze, and each one breaks the run.

## What is left

- **Late or repeating meters, and small ratings, gain little**, because the withheld energy is the worst over all lags. One account for each possible lag, paying the least of them, might need almost none. Not tried.
- **A mixed site leaves 3.5% more of its cap unused** than a full one. A node of light jobs draws less than its floor, and cannot lend the rest, since it must have its floor the moment that its lease ends.
- **The swing left the base out** at first, and [now allows for it](the-base-in-the-swing.md).

## Reading it

The agent reads one resource that the operator names, and searches for none: a node can have several chassis, and only the operator knows which is the whole. The properties were checked against DMTF's mockups of `Sensor` and `EnvironmentMetrics`, and against the text of the `Power` schema as gofish carries it.

On real processes, 12 nodes read a Redfish mock for 150 s while six meters froze and three nodes' sensors broke. They drew 93.5% of the cap and used 2% of the rating, where a simulation with no meters drew 86.5%.

A base changes by the enrolment that an agent repeats at each start. A lower floor is released, and a higher one waits for its ticket as a new node's does.

## The rules in full

The manual gives only what a reader needs in order to act. These are the rules of 0.6.0 with their special cases.

- A slow or late meter needs a longer rating to be of use. The node keeps back as much energy as its accelerators can draw in `lag_ms`, half of `every_ms` and their own sensors' lag. That is about 5 kJ for eight 700 W accelerators and the settings above, where `1.25x10s` gives the node about 15 kJ. A reading that is the same as the one before earns nothing, so a coarse meter on a steady node gains less.
