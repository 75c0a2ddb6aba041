package history

import (
	"fmt"
	"math"
	"strings"

	pb "splay/api/splayv1"
	"splay/internal/base/site"
	"splay/internal/power/battery"
)

// The series of the site's store. They have a reading each second, and none has a limit to keep.
const (
	// StoreCharge is in watt-hours, unlike every other series. Its limit is what the store holds when full.
	StoreCharge = storePrefix + "charge"
	storeGiving = storePrefix + "giving"
	storeLoss   = storePrefix + "loss"
	storeTake   = storePrefix + "may-take"
	storeGive   = storePrefix + "may-give"
	storeFeed   = storePrefix + "feed"
)

var storeTitles = map[string]string{
	StoreCharge: "the store's charge, in watt-hours", storeGiving: "what the store gave", storeLoss: "what the store lost, by its stated efficiency",
	storeTake: "what the store was counted on to take", storeGive: "what the store was counted on to give", storeFeed: "the feed, by the store's meter",
}

const secondsInHour = 3600

// StoreSample is the store at one instant, and its means since the sample before.
type StoreSample struct {
	At site.Time
	// Joules is its charge, and FullJoules is what its working units can hold.
	Joules, FullJoules float64
	Giving, Loss       site.Watts
	Allowance          battery.Allowance
	// Feed is 0 if the store has no meter on it.
	Feed site.Watts
}

// Store records a sample of the store.
func (r *Recorder) Store(sample *StoreSample) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.binder == nil {
		return
	}
	write := func(name string, value, limit site.Watts) {
		s, at := r.binder.seriesOf(name), millisOf(sample.At)
		r.binder.write(s, reading{at: at, span: s.since(at, slowPatience), value: value, limit: limit})
	}
	write(StoreCharge, site.Watts(sample.Joules/secondsInHour), site.Watts(sample.FullJoules/secondsInHour))
	write(storeGiving, sample.Giving, 0)
	write(storeLoss, sample.Loss, 0)
	write(storeTake, sample.Allowance.Take, 0)
	write(storeGive, sample.Allowance.Give, 0)
	if sample.Feed > 0 {
		write(storeFeed, sample.Feed, 0)
	}
}

// takeStore sums up the store's series, and takes them out of a report's totals. It returns nil if there are none.
func takeStore(totals map[string]*tally) *pb.StoreReport {
	of := map[string]tally{}
	for name := range storeTitles {
		if total := totals[name]; total != nil {
			of[name] = *total
		}
		delete(totals, name)
	}
	charge, read := of[StoreCharge]
	if !read {
		return nil
	}
	joules := func(name string) float64 { return math.Round(of[name].mean * of[name].measured.seconds()) }
	report := &pb.StoreReport{
		MeasuredS: charge.measured.seconds(), MeteredS: of[storeFeed].measured.seconds(),
		LowestJ: float64(charge.low) * secondsInHour, HighestJ: float64(charge.high) * secondsInHour,
		GivenJ: joules(storeGiving), LostJ: joules(storeLoss), MeanTakeW: math.Round(of[storeTake].mean), MeanGiveW: math.Round(of[storeGive].mean),
	}
	if charge.lowestLimit > 0 {
		report.Cycles = report.GetGivenJ() / (float64(charge.lowestLimit) * secondsInHour)
	}
	return report
}

// storeSummary returns a report's sentences about its store.
func storeSummary(s *pb.StoreReport) []string {
	if s == nil {
		return nil
	}
	energy := func(joules float64) string { return watts(math.Round(joules/secondsInHour)) + "h" }
	draw := "The site's draw is that of its nodes, before the store."
	if s.GetMeteredS() > 0 {
		draw = fmt.Sprintf("For %s, the site's draw is that of the store's meter on the feed. At other times it is that of the nodes.", span(s.GetMeteredS()))
	}
	return []string{
		fmt.Sprintf("The store was read for %s, and held from %s to %s. On average it was counted on to take %s and to give %s.",
			span(s.GetMeasuredS()), energy(s.GetLowestJ()), energy(s.GetHighestJ()), watts(s.GetMeanTakeW()), watts(s.GetMeanGiveW())),
		fmt.Sprintf("The store gave %s, which wore it by %.2f full cycles, and lost an estimated %s.", energy(s.GetGivenJ()), s.GetCycles(), energy(s.GetLostJ())),
		draw,
	}
}

// storeCells returns the store's row of a table.
func storeCells(s *pb.StoreReport) cells {
	return cells{"record": "store", "measured_s": decimal(s.GetMeasuredS()), "note": strings.Join(storeSummary(s), " ")}
}
