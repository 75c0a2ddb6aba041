package controller

import (
	"maps"
	"time"

	"splay/internal/base/mono"
	"splay/internal/cluster/state"
)

// A new leader knows of no read before its election, and so counts every task as renewed then. If a task was given up
// before that, the whole wait for its end would begin again, and would never be over while leaders came and went.
//
// So a leader that has given a task up says, in the log, for how long no read has renewed it. Each controller counts that
// span back from when it applies the entry, on its own clock, and any delay only makes the result later. The entry is
// the leader's duty, which reaches the log in its term or never, so no later leader can have renewed the task meanwhile.
// Each leader says it again, for the controllers that have restarted since.
// What the witnesses have said needs no such care: they say it again to the next leader.

// unreadTasks is what the log has told this controller of the tasks that are given up.
type unreadTasks struct {
	// since has a time after each task's last read.
	since map[taskID]mono.Time
	// undated wait for the next tick, since the time of the present tick may be from before they were proposed.
	undated []state.Unread
}

// date takes a time after all that has been applied so far, and forgets the tasks that have ended.
func (u *unreadTasks) date(now mono.Time, s *state.State) {
	if len(u.undated) == 0 {
		return
	}
	if u.since == nil {
		u.since = map[taskID]mono.Time{}
	}
	for _, word := range u.undated {
		id := taskID{word.Node, word.Job, word.Attempt}
		u.since[id] = min(u.last(id), now.Add(-word.For))
	}
	u.undated = nil
	maps.DeleteFunc(u.since, func(id taskID, _ mono.Time) bool {
		node := s.Node(id.node)
		return node == nil || !node.Holds(id.job, id.attempt)
	})
}

// last returns a time since which no read has renewed a task, or mono.Never if the log has not said.
func (u *unreadTasks) last(id taskID) mono.Time {
	since, told := u.since[id]
	if !told {
		return mono.Never
	}
	return since
}

// unreadWord returns what later leaders are to be told of a task that no read has renewed for a span.
// The span is cut by a hundredth, by which this clock may be faster than theirs.
func unreadWord(id taskID, span time.Duration) state.Unread {
	return state.Unread{Node: id.node, Job: id.job, Attempt: id.attempt, For: span - span/100}
}
