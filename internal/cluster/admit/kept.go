package admit

// WhyKept ends a sentence about too few watts with what [Admitter.KeptForSilent] and [Admitter.SilentPeaks] are for.
func (a *Admitter) WhyKept() string { return a.besideSilent() + a.withinCorridor() }
