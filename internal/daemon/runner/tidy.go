package runner

import (
	"os"
	"slices"
	"time"
)

const (
	// keepEnded is how long an ended task's directory stays.
	keepEnded = 7 * 24 * time.Hour
	// keepLogs is how many full logs' worth of ended tasks' output is kept.
	keepLogs  = 16
	tidyEvery = time.Minute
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
		r.tidy(time.Now())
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

// endedLog is the log of a task that has ended.
type endedLog struct {
	dir   taskDir
	at    time.Time
	bytes int64
}

// tidy removes old directories, and the logs that are beyond the allowance. It
// leaves alone whatever is or may be assigned, since the directory is all that
// keeps an attempt from starting again. What it cannot remove waits for next time.
func (r *Runner) tidy(now time.Time) {
	var logs []endedLog
	var total int64
	keys, _ := r.onDisk()
	for _, k := range keys {
		assigned, dir := r.mayBeAssigned(k), r.dir(k)
		switch info, err := os.Stat(dir.path(resultFile)); {
		case assigned || err != nil:
		case now.Sub(info.ModTime()) > keepEnded:
			r.setSpent(k, os.RemoveAll(string(dir)) != nil)
		default:
			if bytes := dir.logBytes(); bytes > 0 {
				logs, total = append(logs, endedLog{dir, info.ModTime(), bytes}), total+bytes
			}
		}
	}
	claimed, _ := r.named(claimSuffix)
	for _, k := range claimed {
		if !r.mayBeAssigned(k) {
			r.dir(k).dropClaim()
		}
	}
	dropFairly(logs, total-keepLogs*r.config.LogBytes)
}

func (r *Runner) mayBeAssigned(k key) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.tasks[k] != nil || !r.told
}

// dropFairly frees excess bytes, each time by dropping the oldest log of the user
// who has most. So nobody loses a log while another user holds more than they do.
func dropFairly(logs []endedLog, excess int64) {
	if excess <= 0 {
		return
	}
	slices.SortFunc(logs, func(a, b endedLog) int { return a.at.Compare(b.at) })
	byUser, held := map[string][]endedLog{}, map[string]int64{}
	for _, log := range logs {
		var started start
		_ = log.dir.load(startFile, &started) // logs of no known user share one allowance
		byUser[started.User] = append(byUser[started.User], log)
		held[started.User] += log.bytes
	}
	for excess > 0 {
		var most string
		for user, bytes := range held {
			if bytes > held[most] {
				most = user
			}
		}
		oldest := byUser[most][0]
		oldest.dir.dropLog()
		byUser[most], held[most], excess = byUser[most][1:], held[most]-oldest.bytes, excess-oldest.bytes
	}
}
