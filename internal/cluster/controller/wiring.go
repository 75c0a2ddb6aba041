package controller

import (
	"math"

	"splay/internal/base/site"
	"splay/internal/base/wiring"
	"splay/internal/cluster/state"
	"splay/internal/power/telemetry"
	"splay/internal/power/wire"
)

// fullFrom is the part of a trunk's cap from which its feeders' shares count as held to it.
const fullFrom = 0.99

// FullTrunks returns, by feeder, the lowest named limit at or above it that keeps its share from rising, or wiring.None.
func FullTrunks(s *state.State) []int {
	x, book := s.Wiring(), s.Book()
	rooms, full := book.TrunkRooms(), make([]int, len(book.Feeders))
	for id := range full {
		full[id] = wiring.None
		for i := range x.Up(x.OfFeeder(site.FeederID(id))) {
			if float64(rooms[x.Places[i].Trunk-1]) <= (1-fullFrom)*float64(s.LimitCap(i)) {
				full[id] = i
				break
			}
		}
	}
	return full
}

// whyLimited names the limit of the wiring that allows a job's nodes least, if that holds the job back.
// It also reports whether that is on another node than the first, which reports.
func (l *leader) whyLimited(job *state.Job, report *wire.Report) (why string, elsewhere bool) {
	x, now := l.state.Wiring(), l.Time(l.now)
	if len(x.Limits) == 0 {
		return "", false
	}
	full, lowest := FullTrunks(l.state), math.Inf(1)
	for rank, piece := range job.Placement {
		node := l.state.Node(piece.Node)
		if node == nil {
			continue
		}
		for i, stray := range x.Above(node.Name, node.Feeder) {
			level, word := math.Inf(1), l.site.Limit(x.Places[i].ID)
			if !stray && word.Binds(now) {
				level = float64(word.Level)
			} else if i == full[node.Feeder] && l.site.Limiting(node.Feeder, &l.state.Book().Feeders[node.Feeder]) == telemetry.ByCap {
				level = l.site.LowestLevel(node.Feeder)
			}
			if level >= lowest {
				continue
			}
			if held := telemetry.SlowLimit(report, &node.Hardware, x.Limits[i].Name, l.state.LimitCap(i), level); held != "" {
				why, lowest, elsewhere = held, level, rank > 0
			}
		}
	}
	return why, elsewhere
}
