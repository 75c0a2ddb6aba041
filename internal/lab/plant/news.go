package plant

import (
	"math"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/wire"
)

// News is what one plant tells the others of a gang that they share. Each plant
// runs its own copy of such a gang and meters its own members. News is plain
// data, to be encoded as it is.
type News struct {
	Kind    uint8
	At      time.Duration
	Job     site.JobID
	Attempt uint32
	Rank    uint32
	Nodes   uint32
	Value   float64
	Phase   int64
}

// The kinds of News.
const (
	joined  uint8 = iota + 1 // Rank has begun, with the ceiling Value
	limited                  // the lowest ceiling on Rank's plant is now Value
	ended                    // in the wire.TaskState Value
	held                     // it waits in its hook until the instant Phase
	cycled                   // rank 0 began the cycle Phase at At
)

func (g *gang) tell(news News) {
	if p := g.plant; p.config.Forward != nil && len(g.tasks) < len(g.ceilings) {
		news.At, news.Job, news.Attempt, news.Nodes = p.now, g.key.job, g.key.nth, uint32(len(g.ceilings))
		p.config.Forward(news)
	}
}

// tellJoined tells the other plants of a member that has just been added to the tasks. They need only the lowest
// ceiling here. So the first member stands for all of this plant's, and the others are said to have none.
func (g *gang) tellJoined(rank uint32, ceiling float64) {
	switch {
	case g.own == nil:
	case len(g.tasks) == 1:
		g.own.set(rank, ceiling)
		g.tell(News{Kind: joined, Rank: rank, Value: ceiling})
	default:
		g.tellCeiling(rank, ceiling)
		g.tell(News{Kind: joined, Rank: rank, Value: math.Inf(1)})
	}
}

// tellCeiling tells the other plants of a member's new ceiling, if that changes the lowest here.
func (g *gang) tellCeiling(rank uint32, ceiling float64) {
	if g.own == nil {
		return
	}
	was := g.own.lowest()
	g.own.set(rank, ceiling)
	if lowest := g.own.lowest(); lowest != was {
		g.tell(News{Kind: limited, Rank: g.tasks[0].Rank, Value: lowest})
	}
}

// Hear takes another plant's news, at the instant advanced to. News is a little
// late, so the copies of a gang would drift apart; rank 0's copy sets the others
// right once a cycle.
func (p *Plant) Hear(news News) {
	key := attempt{news.Job, news.Attempt}
	if news.Kind == joined {
		p.gang(key, news.Nodes).join(news.Rank, nil, news.Value)
		return
	}
	g := p.gangs[key]
	switch {
	case g == nil || g.lingers():
		return
	case news.Kind == ended:
		g.end(wire.TaskState(news.Value), false)
	case news.Kind == limited:
		g.setCeiling(news.Rank, news.Value)
	}
	if !g.runs() {
		return
	}
	g.settle()
	switch {
	case news.Kind == held:
		g.held = max(g.held, time.Duration(news.Phase))
	case news.Kind == cycled && news.At >= g.jumped:
		behind := g.stage != computing
		g.enter(news.Phase, computing)
		if behind {
			g.callHook(true)
		}
		g.update()
		g.left -= g.speed * (p.now - max(news.At, g.held)).Seconds()
	}
	g.update()
}
