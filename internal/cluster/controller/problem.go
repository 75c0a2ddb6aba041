package controller

import (
	"fmt"
	"time"

	"splay/internal/cluster/consensus"
)

// InTouch is the greatest age of the state of a controller that hears a majority.
const InTouch = 2 * time.Second

const (
	restoreAdvice = "restore the newest backup, or one that `splay backup --stale` takes from this controller"
	oldDiskAdvice = "switch it off if it was removed; if the present controllers are elsewhere, start it on an empty directory with them as its peers; " +
		"and if no newer disk is left, " + restoreAdvice
)

// Problem says why the controller cannot serve and what to do about it, or nothing if it can.
// The text follows "controller N". The log, the health check and the API all give it.
func (s *Status) Problem() string {
	problem := s.hindrance()
	if problem != "" && s.ListedAt != "" && s.Leader == 0 {
		problem += fmt.Sprintf("; the cluster looks for it at %s, which is not its address in `peers`: "+
			"switch it off if another has taken its place, and otherwise see `splay controllers add` or, if the others have no leader, `splay controllers trust-disk --help`", s.ListedAt)
	}
	return problem
}

func (s *Status) hindrance() string {
	switch {
	case s.Disk != nil:
		return "cannot write to its disk: " + s.Disk.Error()
	case s.Diverged:
		return "has stopped, because the others have lost acknowledged changes that it holds: " +
			"save those by running `splay backup --stale` with only this one in --controllers, and then start it on an empty directory"
	case s.Standing == consensus.Superseded:
		return "has stopped, because nodes have seen a later membership than it and its peers hold, so their disks are old: " + oldDiskAdvice
	case s.Stranded:
		return fmt.Sprintf("waits for controllers %v, because nodes have seen a later membership than it and those that answer hold: start them; if their disks are lost, ", s.Awaited) + restoreAdvice
	case s.Standing == consensus.Outside:
		return "is not a member of the cluster: see `splay controllers add`"
	case s.Cluster == 0:
		return fmt.Sprintf("has an empty disk, and waits for a cluster (silent: %v): if this is a new one, stop one of its controllers and run `splay controller found` there, "+
			"and if every disk was lost, restore a backup", s.Awaited)
	case len(s.Foreign) > 0:
		return fmt.Sprintf("waits for controllers %v, which belong to another cluster: after a restore, start every controller but the restored one on an empty directory", s.Foreign)
	case s.MostlyEmpty:
		return "waits because most controllers' disks are empty, and the rest may be out of date: " +
			"check that these are the present members, and then restore a backup or see `splay controllers trust-disk --help`"
	case s.NeedsTrust:
		return fmt.Sprintf("has restarted, and waits to hear from a leader or from controllers %v: start them, or if they stay down run `splay controllers trust-disk`", s.Awaited)
	case s.Standing == consensus.Asking && s.Last == 0:
		return fmt.Sprintf("has an empty disk, and waits to hear from a leader or from controllers %v", s.Awaited)
	case !s.Ready:
		return "has not caught up since it started"
	case s.Age >= InTouch:
		return fmt.Sprintf("has not heard from a majority for %v", s.Age.Round(time.Second))
	case s.Deaf && s.WrongKey:
		return "cannot open the other controllers' pings, so it neither serves leases nor leads: its cluster.key or theirs is damaged, so compare them and copy a sound one"
	case s.Deaf:
		return "gets no answer to its pings, so it neither serves leases nor leads: check that UDP passes between the controllers, on the port after each one's own"
	case !s.Clocks.Set:
		return "waits to learn the time from the leader"
	case !s.Votes:
		return "is catching up, and has no vote yet"
	}
	return ""
}
