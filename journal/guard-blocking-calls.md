# A guard whose calls block, and cards that go bad

## The problem

The guard called the driver from its own loop. With one card hung, seven healthy ones were at full power 100 s after their lease. With
writes of 10 to 20 ms it worked through stale orders, was killed for its silence, and goodput fell to 0.607. And its proof that a lowering
held, the read-back, proves nothing on a real card.

## Who makes the calls

| option | result |
|---|---|
| the guard's loop, as before (36032d4) | the failures above |
| all cards at once, a thread each | not built. A node's writes queue anyway, so a lowering would wait behind raises that can no longer be taken back |
| one write in flight, the next chosen when it returns, and a late one passed over | kept |

A write is passed over after twice the usual time and 5 ms, which fits the 25 ms margin for writes of 10 ms. Passing over a healthy card costs
nothing but order, so that threshold can be tight. Calling it hung takes 500 ms. With the agent of 36032d4 otherwise nearly unchanged,
`rough-slow-writes` scored 0.913. `halvard` scored 0.9785 against 0.9784, in 323 s of processor time against 327 s, one run each: a call that
takes no time returns through the port at once, and costs no event.

## How long a lowered limit is charged

The operator gives one bound, A ≥ N × longest write + longest delay.

| charged until | `rough` | `rough-slow-writes` | |
|---|---|---|---|
| A after the write returns | 0.9164 | 0.9123 | counts the writes twice |
| A − N × w after it returns | 0.9168 | 0.9134 | kept |

Seed 1, simulated. The first row is the second with `timing.delay` returning A. The gain is small with an agent that follows few edges.

The first idea for w was the smoothed write time. But a busy machine lengthens the writes that the guard sees without shortening the card's
delay, so that frees watts early; `trust-slow-writes.bug` plants it. w is the lowest that the smoothed time has been, and at least half of A is
always kept, in case the operator left the writes out.

## What went wrong on the way

- **Tolerating a late read-back hid a reset.** A limit that read higher than written, but no higher than charged, was let pass for the actuation
  time. Seed 34 of the property test then reset a card in that window and the guard missed its 350 ms for noticing. Any difference now counts.
- **A failing least draw delayed the floor.** It shared the card's back-off of up to 200 ms. The two now retry separately.
- **500 ppm for the guard's clock was too little** once no read-back covered for it. The fault search found that.

## A silent guard

Killing it after 220 ms could not tell a frozen guard from a starved one, or from a starved agent. A heartbeat in shared memory would tell them
apart, but the keeper does not need to know: flooring is always safe. So at 220 ms it floors the node beside the guard, and kills only at 1 s.

## Out of service

| the bad cards travel | |
|---|---|
| with the leases, to the leader's memory | not built. It needs a new message between controllers, and each new leader would place jobs before it had heard |
| in the node's enrolment, to the replicated state | kept. Placement is checked against it, and every controller can show it. A card must be bad for 1 s first and good for 10 s after, which bounds the writes |

Simulated nodes and those of `splay bench` do not enrol through the API, so there a bad card is charged and reported but can still get a job.

A card that ignores its limit looks sound as soon as its job ends, so it stays out for an hour. One hour is a guess.

## Calibration

A sensor shows a step late by its lag and by up to one refresh. Taking the first low reading would give about 380 ms on `rough`'s cards, more than a
lease has room for, where the truth is 230. Taking the last refresh that was still high, over 96 steps, removes the refresh. The lag cannot be
removed without a meter, so it stays in the bound.
