# A new leader forgot the steepest second, the peak and the surge

**Found by** an independent tester (a model), on real processes with simulated accelerators.

**How it showed.** Seven seconds after a step of over 10 kW, a new leader gave the steepest second as 0 W, "within the alert level", and the minute's peak draw as 2.4 kW for over 12.

**Cause.** Only the swing read the last leader's minute. That minute also had no steepest change and no draw over the cap, and only its last second had the energy over the cap.

**Fix.** Each sample works out those three as it is taken, and each second of the minute carries their greatest. The steepest second, the peak draw and the surge in use all read the last leader's seconds too. The band's amplitude needs no change, since it is absent until it has been measured.

**Cost.** The leader's advice is about 1.3 kB longer. As with the swing, what happens between one leader's last advice and the next one's first sample is not seen.

**Test.** `TestNewLeadersKeepTheMinutesSteepestSecondPeakAndSurge` in `internal/power/telemetry`.
