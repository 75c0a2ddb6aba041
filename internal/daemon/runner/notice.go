package runner

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/daemon/clock"
	"splay/internal/power/wire"
)

// This file is the agent's part in giving a task notice of its stops. It tells the supervisor all that the node knows
// as soon as the node does, so the notice is given on time even if the agent is gone by then: see [herald].

// noticeVariable names the file that tells a task why and when it is stopped.
const noticeVariable = "SPLAY_NOTICE"

// Notice is how a job asks to be warned.
type Notice struct {
	// Signal, if set, is sent up to Span before SIGTERM.
	Signal site.Signal
	Span   time.Duration
	// RequeueAtLimit says that the job is queued again at its time limit.
	RequeueAtLimit bool
}

// news is what the node knows of a task's coming stop, and of the signals that it is to get. It is sent whole, so
// a supervisor may be given it any number of times. Its fields are in the order in which they are sent.
type news struct {
	// ShedAt and KillAt are as in [wire.Task], on the machine's clock.
	ShedAt, KillAt mono.Time
	Signals        wire.Signals
	Cause          wire.StopCause
}

// longNews is the news with what a supervisor of 0.6.0 cannot be sent.
type longNews struct {
	News         news
	OlderSignals wire.OlderSignals
	OwnRequeue   bool // as in [wire.Task]
}

// SetSiteTime gives the runner the site's time at this instant, by which it reads the tasks of each later Run.
func (r *Runner) SetSiteTime(now site.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.siteClock.Set(clock.Now(), now)
}

// newsOf returns the news in an assignment. The caller holds the lock.
func (r *Runner) newsOf(assigned *wire.Task) longNews {
	now := clock.Now()
	local := func(at site.Time) mono.Time {
		if at == 0 {
			return 0
		}
		return max(now.Add(at.Sub(r.siteClock.Site(now))), 1)
	}
	latest := news{ShedAt: local(assigned.ShedAt), KillAt: local(assigned.KillAt), Signals: assigned.Signals, Cause: assigned.Cause}
	return longNews{latest, assigned.OlderSignals, assigned.OwnRequeue}
}

// tellNews passes on any news that this agent has yet to tell the task's supervisor.
func (t *task) tellNews(started *start) {
	t.runner.mu.Lock()
	latest, listed := t.news, t.listed
	t.runner.mu.Unlock()
	if !listed || t.toldNews != nil && latest == *t.toldNews {
		return
	}
	message, _ := binary.Append([]byte{longNewsMessage}, binary.BigEndian, latest) // numbers always encode
	if !started.TakesLongNews {
		message, _ = binary.Append([]byte{newsMessage}, binary.BigEndian, latest.News)
	}
	if t.tell(message) == nil {
		t.toldNews = &latest
	}
}

// noticeDir returns the directory of a task's notice, or "" if the node has no place that jobs can read.
// Only root can write in Homes, so no job can have put a link there.
func (c *Config) noticeDir(k key) string {
	if c.Homes == "" {
		return ""
	}
	return filepath.Join(c.Homes, "notices", fmt.Sprintf(dirName, k.job, k.attempt))
}

// makeNoticeDir makes that directory, and returns the path of the file, or "".
func (c *Config) makeNoticeDir(k key) (string, error) {
	dir := c.noticeDir(k)
	if dir == "" {
		return "", nil
	}
	if err := cmp.Or(makeHomes(c.Homes), makeHomes(filepath.Dir(dir)), os.RemoveAll(dir), makeHomes(dir)); err != nil {
		return "", err
	}
	return filepath.Join(dir, "notice.json"), nil
}

// dropNotice removes the directory of a task that has ended.
func (t *task) dropNotice() {
	_ = os.RemoveAll(t.runner.config.noticeDir(key{t.Job, t.Attempt})) // what is left is one small file, which nobody reads
}
