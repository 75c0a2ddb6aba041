package battery

// Gain returns how fast the store's charge rises, in watts, while it gives some power. That power is under 0 while it charges.
func (d *Description) Gain(givingW float64) float64 { return -givingW - d.Loss(givingW) }

// Loss returns the watts that the store turns into heat while it gives some power. All of a round trip's loss is counted as it charges.
func (d *Description) Loss(givingW float64) float64 { return max(-givingW, 0) * (1 - d.Efficiency) }
