package agentd

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"splay/internal/base/bounded"
	"splay/internal/base/site"
	"splay/internal/daemon/clock"
	"splay/internal/power/agent"
	"splay/internal/power/wire"
)

const (
	countsFile = "meters.json"
	// keepCounts leaves room for the running tasks, and for as many that have just ended.
	keepCounts = 2 * site.MaxAccelerators
	// countEvery is how often the running tasks' counts are kept. An agent that is killed loses at most that much of what it measured.
	countEvery = 500 * time.Millisecond
	// countsPatience is how long an agent that ends waits for its disk.
	countsPatience = time.Second
)

// counts carries the tasks' meters from one agent to the next. The leader holds a minute or more
// of them only in its memory, so that energy would be lost if both restarted.
type counts struct {
	mu      sync.Mutex
	kept    keptCounts
	changed chan struct{}
}

type keptCounts struct {
	// Boot is that of the agent that kept them. If another has run since, the leader may have had a later count from that.
	Boot   uint64        `json:"boot"`
	Meters []wire.Meter  `json:"meters"` // the latest to change is the last
	Marks  []agent.Mark  `json:"marks,omitempty"`
	Shown  []agent.Shown `json:"shown,omitempty"`
	// Curtailed and Deaf are dated by the clock of one boot of the machine, which Machine names.
	Curtailed agent.Curtailed `json:"curtailed,omitzero"`
	Machine   string          `json:"machine_boot,omitempty"`
	Deaf      []deafCard      `json:"deaf,omitempty"`
}

// countsPath returns "" for a record that is kept in memory only.
func (r *record) countsPath() string {
	if r.path == "" {
		return ""
	}
	return filepath.Join(filepath.Dir(r.path), countsFile)
}

// takeCounts returns the counts for the agent of this boot. They are those at path if the agent of the last boot left them.
func takeCounts(path string, last, boot uint64) *counts {
	c := &counts{changed: make(chan struct{}, 1)}
	if !c.read(path) {
		c.kept = keptCounts{Machine: clock.BootID(), Deaf: readSpareDeaf(path, clock.BootID())}
	} else if c.kept.Boot != last {
		c.kept = keptCounts{Machine: c.kept.Machine, Deaf: c.kept.Deaf}
	}
	if machine := clock.BootID(); c.kept.Machine != machine {
		c.kept.Curtailed, c.kept.Deaf, c.kept.Machine = agent.Curtailed{}, nil, machine
	}
	c.kept.Boot = boot
	if len(c.kept.Meters) > 0 || c.kept.Curtailed.Schedule.Digest != 0 || c.kept.Curtailed.Assignment.Version != 0 {
		c.changed <- struct{}{}
	}
	return c
}

// inherit takes the counts of an earlier agent in this process, which need no disk. If a rival has had the last
// boot, the leader may heed only later boots than that. So a running task must count afresh, and only final counts are taken.
func (c *counts) inherit(from keptCounts, last uint64, ended []wire.TaskStatus) {
	c.mark(from.Marks, from.Shown)
	c.update(slices.DeleteFunc(from.Meters, func(m wire.Meter) bool { return from.Boot != last && !agent.HasEnded(m, ended) }))
}

func (c *counts) now() keptCounts {
	c.mu.Lock()
	defer c.mu.Unlock()
	return keptCounts{c.kept.Boot, slices.Clone(c.kept.Meters), c.kept.Marks, c.kept.Shown, c.kept.Curtailed, c.kept.Machine, c.kept.Deaf}
}

// mark replaces the marks, and what the tasks have shown. They are written with the next change of a count.
func (c *counts) mark(marks []agent.Mark, shown []agent.Shown) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.kept.Marks, c.kept.Shown = marks, shown
}

// update takes later counts. It never waits for the disk.
func (c *counts) update(meters []wire.Meter) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, m := range meters {
		if slices.Contains(c.kept.Meters, m) {
			continue
		}
		others := slices.DeleteFunc(c.kept.Meters, m.SameTask)
		c.kept.Meters = append(others[max(0, len(others)+1-keepCounts):], m)
		c.touch()
	}
}

// curtail takes what the next agent needs to keep the curtailments. A newer reading of the clock alone is seldom worth a write.
func (c *counts) curtail(next *agent.Curtailed) {
	c.mu.Lock()
	defer c.mu.Unlock()
	last := &c.kept.Curtailed
	// A task that has waited for the corridor begins with no new version.
	reassigned := next.Assignment.Version != last.Assignment.Version || len(next.Assignment.Tasks) != len(last.Assignment.Tasks)
	if next.Schedule.Digest != last.Schedule.Digest || reassigned || next.Clock.Asked.Sub(last.Clock.Asked) > time.Minute {
		*last = *next
		c.touch()
	}
}

// deafen replaces the deaf cards.
func (c *counts) deafen(cards []deafCard) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !slices.Equal(cards, c.kept.Deaf) {
		c.kept.Deaf = cards
		c.touch()
	}
}

// deafCardsAt returns those that any agent has left at path since the machine booted.
func deafCardsAt(path string) []deafCard { return takeCounts(path, 0, 0).kept.Deaf }

func (c *counts) touch() {
	select {
	case c.changed <- struct{}{}:
	default:
	}
}

// keep writes each change to path, until the function that it returns is called.
func (c *counts) keep(path string) (stop func()) {
	if path == "" {
		return func() {}
	}
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		for ctx.Err() == nil || len(c.changed) > 0 {
			select {
			case <-c.changed:
				c.write(path)
			case <-ctx.Done():
			}
		}
	}()
	return func() {
		cancel()
		select {
		case <-ended:
		case <-time.After(countsPatience):
		}
	}
}

// read is for counts that are not in use yet.
func (c *counts) read(path string) bool {
	data, err := bounded.ReadFile(path, bounded.Small)
	return err == nil && json.Unmarshal(data, &c.kept) == nil
}

// write does not sync, since a power cut ends the tasks too.
func (c *counts) write(path string) {
	kept := c.now()
	data, _ := json.Marshal(kept) // numbers always encode
	if draft := path + ".new"; os.WriteFile(draft, data, 0o600) != nil || os.Rename(draft, path) != nil {
		writeSpareDeaf(path, kept.Machine, kept.Deaf)
		_ = os.Remove(path) // a count that went on from an old one would bill nothing until it had caught up
		return
	}
	_ = os.Remove(spareDeafPath(path)) // there seldom is one
}
