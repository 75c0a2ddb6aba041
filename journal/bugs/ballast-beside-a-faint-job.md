# Held ballast goes out at once beside a faint job, though U is not 0: no row covers it, and the new limit does not

This bug is open, and `TestBallastBesideAFaintJobKeepsTheSwing` shows it. An independent tester (a model) found it, and its report follows. Figures are simulated unless it says otherwise.

Promise 4. The new entry under Limits is for "no job that swings ... so U is 0". splay puts the ballast out whenever no job swings by over 5% of floor to peak (70 W).

Trigger: a sweep ends with nothing queued, and leaves one job of 16 accelerators at 2000/1950 W (3 U = 2.4 kW). No fault.

Seen: for five minutes ballast comes down within 3 U, which shows that it can be done. Then 73 kW goes out at once: 87-93 U. `splay sim` says BROKEN (not excused), and so does the referee. 3 of 3 seeds; the same on 35a30e8c, so no regression.

Cause: level/fall.go `noiseSwing`, `unshownWindows` and `over()`; survey.go `swinging`.

concepts/swing.md:69 excuses "none that swings by more than sensors' noise" by the proof for a U of 0, which does not cover this. Mend: go on letting it down at that same rate while any job runs (here about two hours of ballast), or add an open row and an expected failure.
