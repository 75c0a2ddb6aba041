package history

import (
	"fmt"
	"math/bits"
	"strings"

	"github.com/cespare/xxhash/v2"

	"splay/internal/daemon/archive"
	"splay/internal/power/corridor"
	"splay/internal/power/curtail"
)

// This file says what the series are called, and where and for how long each is kept.

// Site is the series of the site's draw.
const Site = "site"

// The other series' names begin with these. The last three come before another series' name.
const (
	feederPrefix      = "feeder/"
	limitPrefix       = "limit/"
	meterPrefix       = "meter/"
	curtailmentPrefix = "curtailment/"
	storePrefix       = "store/"
	swingPrefix       = "swing/"
	bandPrefix        = "band/"
	ratingPrefix      = "rating/"
	orderedPrefix     = "ordered/"
	alertPrefix       = "alert/"
)

// byMeter follows the name of a curtailment's series, in that of what the meter on its limit read meanwhile.
const byMeter = "/meter"

// listsGaps reports whether a series' gaps are listed, and not only left out of the time that it measured.
func listsGaps(series string) bool { return series == Site || strings.HasPrefix(series, meterPrefix) }

func scopeSeries(scope curtail.Scope) string {
	switch {
	case scope.OnFeeder:
		return fmt.Sprint(feederPrefix, scope.Feeder)
	case scope.Limit != "":
		return limitPrefix + scope.Limit
	}
	return Site
}

func gridSeries(limit corridor.Limit) string {
	if limit.Banded() {
		return fmt.Sprintf("%s%g-%gHz/%gs", bandPrefix, limit.FromHz, limit.ToHz, limit.Window.Seconds())
	}
	return fmt.Sprintf("%s%gs", swingPrefix, limit.Window.Seconds())
}

// Title says in words what a series measures.
func Title(series string) string {
	kind, rest, _ := strings.Cut(series, "/")
	spaced := strings.NewReplacer("-", " to ", "Hz/", " Hz in ", "s", " s").Replace
	switch kind + "/" {
	case curtailmentPrefix:
		return kind + " " + strings.Replace(rest, byMeter, ", by the meter", 1)
	case feederPrefix, limitPrefix:
		return kind + " " + rest
	case meterPrefix:
		return "the meter on " + rest
	case storePrefix:
		return storeTitles[series]
	case swingPrefix:
		return "the swing in " + spaced(rest)
	case bandPrefix:
		return "the amplitude from " + spaced(rest)
	case ratingPrefix:
		return Title(rest) + ": its energy over the cap, spread over its rating's duration"
	case orderedPrefix:
		return Title(rest) + ", against a cap that was ordered and not yet in force"
	case alertPrefix:
		return Title(rest) + ", against its alert level"
	}
	return "the site's draw"
}

// A class is the series that share a bound on their space, so that no number of meters or limits can crowd out the site's draw.
type class int

const (
	siteClass  class = iota
	meterClass       // and the curtailments and the store
	limitClass       // and the feeders
	classes
)

func classOf(series string) class {
	kind, rest, _ := strings.Cut(series, "/")
	switch kind + "/" {
	case ratingPrefix, orderedPrefix:
		return classOf(rest)
	case feederPrefix, limitPrefix:
		return limitClass
	case meterPrefix, curtailmentPrefix, storePrefix:
		return meterClass
	}
	return siteClass
}

// The pages of the first tier have readings, and those of the others have tallies.
const (
	readingTier = 0
	dayTier     = tiers - 1
	tiers       = 5
)

var (
	tierNames   = [tiers]string{"readings", "minutes", "ten-minutes", "hours", "days"}
	tierLengths = [tiers]millis{minute, minute, 10 * minute, hour, day}
	tierDays    = [tiers]int{33, 33, 33, 400, 400}
)

var shelves = [classes]struct {
	name string
	// perPage is about the most series that share a page. A reader of one series reads only its page of each interval.
	perPage   int
	megabytes [tiers]int64 // 0 for a tier that is not kept
}{
	siteClass:  {"site", 256, [tiers]int64{750, 50, 10, 10, 5}},
	meterClass: {"meters", 16, [tiers]int64{245, 100, 50, 50, 5}},
	limitClass: {"limits", 256, [tiers]int64{0, 200, 200, 250, 60}},
}

// curtailmentStream has the orders themselves, since one may fall wholly in a gap.
const curtailmentStream = "curtailments"

// meterStream has the names of the limits that have a meter, whenever they change and at the start of each term.
const meterStream = "metered"

// debtStream has a [ledger] for each term. Only the last few are of any use.
const debtStream = "debts"

func (c class) keeps(tier int) bool { return tier >= 0 && shelves[c].megabytes[tier] > 0 }

func (c class) stream(tier int) string { return shelves[c].name + "/" + tierNames[tier] }

// Streams returns those that the history needs of its store. They add up to about 2 GB.
func Streams() []archive.Stream {
	streams := []archive.Stream{
		{Name: curtailmentStream, Days: tierDays[dayTier], Bytes: 40e6},
		{Name: meterStream, Days: tierDays[dayTier], Bytes: 5e6},
		{Name: debtStream, Days: tierDays[readingTier], Bytes: 5e6},
	}
	for c := range classes {
		for tier, megabytes := range shelves[c].megabytes {
			if c.keeps(tier) {
				streams = append(streams, archive.Stream{Name: c.stream(tier), Days: tierDays[tier], Bytes: megabytes * 1e6})
			}
		}
	}
	return streams
}

// shard names the series whose hashes end in some bits. It is the first two bytes of a page's id, and the rest is random.
type shard struct{ bits, ending uint8 }

const mostShardBits = 8

// shardBits returns how many bits of the hash it takes to spread some series over pages.
func (c class) shardBits(series int) uint8 {
	return uint8(min(bits.Len(uint(max(series-1, 0)/shelves[c].perPage)), mostShardBits))
}

func shardOf(series string, bits uint8) shard {
	return shard{bits, uint8(xxhash.Sum64String(series) & (1<<bits - 1))}
}

// pagesOf returns the groups of the pages that may have a series. For no series it returns none, which picks all.
func pagesOf(series string) (groups []archive.Group) {
	for bits := uint8(0); series != "" && bits <= mostShardBits; bits++ {
		groups = append(groups, archive.Group{bits, shardOf(series, bits).ending})
	}
	return groups
}
