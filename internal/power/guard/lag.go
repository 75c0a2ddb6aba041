package guard

import (
	"slices"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

const (
	// lagPoll is the time between reads of a card that is overdue to show a limit.
	lagPoll = 10 * time.Millisecond
	// lagPatience is how long a write is waited for if the card already shows the last
	// one, as it would if that write had come and gone between two reads.
	lagPatience = 3 * time.Second
	// maxUnseen is the number of unseen writes at which a card is raised no more.
	maxUnseen = 8
)

// lag follows a card that reads a limit back only once it obeys it. Such a card can
// show that it is slower than believed, and is charged for each write until it shows
// that one or a later one. A card that reads every limit back at once has none unseen.
type lag struct {
	lags   bool         // a write has succeeded and not been read back at once
	shown  site.Watts   // by the latest read that worked
	unseen []site.Watts // oldest first
	// written is when unseen last grew, and looked when the card was last asked.
	written, looked mono.Time
}

func (l *lag) behind() bool { return len(l.unseen) > 0 }

// last returns the limit that the card will end with, or 0 if it has that already.
func (l *lag) last() site.Watts {
	if !l.behind() {
		return 0
	}
	return l.unseen[len(l.unseen)-1]
}

// highest returns the most that the card has or will have, or 0 if it is not behind.
func (l *lag) highest() site.Watts {
	if !l.behind() {
		return 0
	}
	return max(l.shown, slices.Max(l.unseen))
}

// explains reports whether the card may show a limit only because it is behind.
func (l *lag) explains(limit site.Watts) bool {
	return l.behind() && (limit == l.shown || slices.Contains(l.unseen, limit))
}

// wrote takes a write of a limit that has returned.
func (l *lag) wrote(now mono.Time, watts site.Watts, result *Result) {
	l.lags = l.lags || !result.Failed && result.After != 0 && result.After != watts
	if l.lags && watts != l.last() && (l.behind() || watts != l.shown) {
		l.unseen, l.written = append(l.unseen, watts), now
	}
	l.read(now, result.After)
}

// read takes what the card shows, or 0. A new value is taken for the oldest write that it could be.
func (l *lag) read(now mono.Time, shown site.Watts) {
	if l.looked = now; shown == 0 {
		return
	}
	if shown != l.shown {
		l.shown, l.unseen = shown, slices.Delete(l.unseen, 0, slices.Index(l.unseen, shown)+1)
	}
	if shown == l.last() && now.Sub(l.written) >= lagPatience {
		l.unseen = l.unseen[:0]
	}
}

// distinct returns the highest limit up to watts that could not be taken for an earlier
// write when it shows, or 0 if the card is to catch up first.
func (l *lag) distinct(watts site.Watts) site.Watts {
	if len(l.unseen) >= maxUnseen {
		return 0
	}
	for l.explains(watts) {
		watts--
	}
	return watts
}

// next returns when to read a card whose last write should show by settled.
// After lagPatience the guard's usual reads are enough.
func (l *lag) next(settled mono.Time) mono.Time {
	if !l.behind() || l.looked.Sub(l.written) >= lagPatience {
		return mono.Never
	}
	if l.looked < settled && l.looked == l.written {
		return settled
	}
	return l.looked.Add(lagPoll)
}
