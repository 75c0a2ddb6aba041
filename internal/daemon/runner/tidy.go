package runner

import (
	"cmp"
	"os"
	"slices"
	"sync"
	"time"

	"splay/internal/base/mono"
	"splay/internal/daemon/clock"
)

const (
	// keepEnded is how long an ended task's directory stays.
	keepEnded = 7 * 24 * time.Hour
	// keepLogs is how many full logs' worth of ended tasks' output is kept.
	keepLogs = 16
	// keepRecords is the most ended tasks whose directories are kept. Each takes about 16 KiB and 7 inodes however short its log,
	// and a new agent looks into each before it serves anything.
	keepRecords = 50_000
	tidyEvery   = time.Minute
)

// keepTidy tidies regularly, and sooner once a full log's worth of output has
// ended, so that a stream of short and chatty tasks cannot fill the disk.
func (r *Runner) keepTidy() {
	for {
		select {
		case <-r.ctx.Done():
			return
		case <-time.After(tidyEvery):
		case <-r.untidy:
		}
		r.tidy(clock.Now())
	}
}

// noteOutput counts the log of a task that has ended. The caller holds the lock.
func (r *Runner) noteOutput(bytes int64) {
	if r.endedBytes += bytes; r.endedBytes >= r.config.LogBytes {
		r.endedBytes = 0
		select {
		case r.untidy <- struct{}{}:
		default:
		}
	}
}

// endedTask is the directory of a task that has ended.
type endedTask struct {
	key
	dir taskDir
	age time.Duration
	// size is its part of the allowance that it is being held against.
	size int64
}

// tidy removes old directories, and the directories and logs that are beyond their allowances. It
// leaves alone whatever is or may be assigned, since the directory is all that
// keeps an attempt from starting again. What it cannot remove waits for next time.
func (r *Runner) tidy(now mono.Time) {
	remove := func(ended endedTask) { r.setSpent(ended.key, os.RemoveAll(string(ended.dir)) != nil) }
	var records []endedTask
	keys, _ := r.onDisk()
	for _, k := range keys {
		if r.ctx.Err() != nil {
			return
		}
		if r.mayBeAssigned(k) {
			continue
		}
		age, hasEnded := r.ageOf(now, k)
		ended := endedTask{key: k, dir: r.dir(k), age: age, size: 1}
		switch {
		case !hasEnded:
		case age > keepEnded:
			remove(ended)
		default:
			records = append(records, ended)
		}
	}
	dropFairly(records, r.config.keepRecords, remove)

	var logs []endedTask
	for _, ended := range records {
		ended.size = ended.dir.logBytes()
		if ended.size > 0 {
			logs = append(logs, ended)
		}
	}
	dropFairly(logs, keepLogs*r.config.LogBytes, func(ended endedTask) { ended.dir.dropLog() })

	claimed, _ := r.named(claimSuffix)
	for _, k := range claimed {
		if !r.mayBeAssigned(k) {
			r.dir(k).dropClaim()
		}
	}
}

// ageOf returns the least time that is known to have passed since a task ended.
//
// The node's wall clock is not used, since one that is a week out for a minute would erase every log. Within a boot the
// machine's own clock tells the age. For later boots, the date of the result's file is set by the site's clock.
func (r *Runner) ageOf(now mono.Time, k key) (age time.Duration, hasEnded bool) {
	path := r.dir(k).path(resultFile)
	info, err := os.Stat(path)
	if err != nil {
		return 0, false
	}
	siteNow, knowsSiteTime := r.siteDate(now)
	byDate := siteNow.Sub(info.ModTime())
	var ended result
	_ = r.dir(k).load(resultFile, &ended) // without it, the file's date is all that is known
	at, boot := cmp.Or(ended.Noted, ended.At), cmp.Or(ended.NotedIn, ended.Boot)
	switch {
	case boot == bootID() && at != 0:
		age = now.Sub(at)
		if knowsSiteTime && (byDate-age).Abs() > time.Hour {
			_ = os.Chtimes(path, time.Time{}, siteNow.Add(-age)) // it is tried again
		}
		return age, true
	case knowsSiteTime:
		return byDate, true
	}
	return 0, true
}

// siteDate returns the site's time, if the node has been told it.
func (r *Runner) siteDate(now mono.Time) (date time.Time, known bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	date = time.Unix(0, int64(r.siteClock.Site(now)))
	return date, date.Year() > 2000 // A clock that was never set counts from 1970.
}

func (r *Runner) mayBeAssigned(k key) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.tasks[k] != nil || !r.told
}

// dropFairly brings some tasks' sizes within an allowance, each time by dropping the oldest of the user
// who has most. So nobody loses one while another user holds more than they do.
func dropFairly(tasks []endedTask, allowance int64, drop func(endedTask)) {
	excess := -allowance
	for _, ended := range tasks {
		excess += ended.size
	}
	if excess <= 0 {
		return
	}
	slices.SortStableFunc(tasks, func(a, b endedTask) int { return cmp.Compare(b.age, a.age) })
	byUser, held := map[string][]endedTask{}, map[string]int64{}
	for _, ended := range tasks {
		var started start
		_ = ended.dir.load(startFile, &started) // tasks of no known user share one allowance
		byUser[started.User] = append(byUser[started.User], ended)
		held[started.User] += ended.size
	}
	for excess > 0 {
		var most string
		for user, size := range held {
			if size > held[most] {
				most = user
			}
		}
		oldest := byUser[most][0]
		drop(oldest)
		byUser[most] = byUser[most][1:]
		held[most] -= oldest.size
		excess -= oldest.size
	}
}

// unendedOf returns those of some tasks that have no result, or whose epilog is due. A node may have tens of thousands
// of ended tasks, and its running ones time themselves out while a new agent looks. So it looks at many at once.
func (r *Runner) unendedOf(keys []key) map[key]bool {
	const lookers = 16
	var (
		all     sync.WaitGroup
		mu      sync.Mutex
		unended = map[key]bool{}
	)
	for part := range slices.Chunk(keys, len(keys)/lookers+1) {
		all.Go(func() {
			for _, k := range part {
				if !r.dir(k).ended() || r.epilogDue(k) {
					mu.Lock()
					unended[k] = true
					mu.Unlock()
				}
			}
		})
	}
	all.Wait()
	return unended
}
