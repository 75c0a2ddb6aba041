package level

// A fall is ballast that holds the place of ended jobs, under the default budget. That budget is 3 U, and U goes
// to 0 as jobs end, so ballast that came down only by what is left could burn for ever. The feeder therefore
// remembers the budget of the time when the jobs ran. A minute in which it goes by that breaks the promise.
//
// The feeder still aims at the 3 U that is left for as long as that puts the ballast out in a bounded time,
// which is while the ballast is at most steepFall times that.
//
//	0:00  80 jobs run, and 3 U is 80 kW
//	0:10  79 end while a large one waits. 3 U is 9 kW, and 230 kW of ballast holds their place
//	      by 9 kW a minute it would burn for half an hour, so it comes down by 80 kW a minute
//	3:40  it is out, and the feeder goes by 9 kW
type fall struct {
	// budget is the site's highest since a minute before the ballast was lit, or 0 if none is.
	budget float64
	// steep says that the feeder goes by that budget.
	steep bool
}

// keep returns the site's budget to go by, given the present one, the highest of the last
// minute, the feeder's part of them, and what the accelerators with no job burn.
func (f *fall) keep(present, highest, part, burning float64) float64 {
	if burning <= part*present {
		*f = fall{}
		return present
	}
	f.budget = max(f.budget, highest, present)
	f.steep = f.steep || burning > steepFall*part*present
	if f.steep {
		return f.budget
	}
	return present
}
