package hold

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	pb "splay/api/splayv1"
)

// Slurm knows nothing of feeders, so it may place a job where watts are short while idle nodes elsewhere have them.
// Such a job is requeued with the nodes that could not power it excluded. Its own list of excluded nodes is kept in a
// file, and is put back if the job is pending movedFor later, or in a later attempt.

const (
	movedFor    = time.Minute
	movedSuffix = ".moved"
)

// supply is the watts that are there for the taking, and what an accelerator needs on each node, which is nil unless it is governed.
type supply struct {
	site    float64
	feeders map[uint32]float64 // of those that have a cap
	limits  []float64          // by the parts of the named limits
	nodes   map[string]*pb.NodeRoom
}

// powers reports whether count accelerators of a node could have their watts.
func (s *supply) powers(name string, count int) bool {
	node := s.nodes[name]
	room, capped := s.feeders[node.GetFeeder()]
	if !capped {
		room = math.Inf(1)
	}
	for _, part := range node.GetLimitParts() {
		room = min(room, s.limits[part])
	}
	return node == nil || !node.GetSilent() && float64(count)*node.GetLeastW() <= min(s.site, room)
}

func (s *supply) spend(name string, count int) {
	node := s.nodes[name]
	watts := float64(count) * node.GetLeastW()
	s.site -= watts
	for _, part := range node.GetLimitParts() {
		s.limits[part] -= watts
	}
	if _, capped := s.feeders[node.GetFeeder()]; capped {
		s.feeders[node.GetFeeder()] -= watts
	}
}

// move requeues the first waiting job that could start at once on other nodes.
func (y *yielder) move(ctx context.Context, now time.Time, waiting []*start) error {
	// The list of idle nodes may be older than a job that has only just been placed.
	waiting = slices.DeleteFunc(slices.Clone(waiting), func(s *start) bool { return now.Sub(s.since) < 2*nodesEvery })
	if len(waiting) == 0 || !slices.ContainsFunc(slices.Collect(maps.Values(y.hosts)), host.idle) {
		return nil
	}
	room, err := y.Splay.GetRoom(ctx, &pb.GetRoomRequest{Nodes: true})
	if err != nil {
		return err
	}
	left := supply{room.GetSpareW(), room.GetFeederSpareW(), room.GetLimitSpareW(), map[string]*pb.NodeRoom{}}
	byName := map[string]*pb.NodeRoom{}
	for _, node := range room.GetNodes() {
		byName[node.GetName()] = node
	}
	for name, h := range y.hosts {
		left.nodes[name] = byName[h.node]
	}
	for _, s := range y.line {
		j, verdict := s.parts[0], s.judgement.GetVerdict()
		keeps := verdict == pb.Verdict_VERDICT_WATTS || verdict == pb.Verdict_VERDICT_TURN
		if s.opened || s.recalled || !keeps && verdict != pb.Verdict_VERDICT_TOO_LARGE {
			continue
		}
		if verdict == pb.Verdict_VERDICT_TURN {
			left.close(s.judgement)
		}
		_, unmoved := os.Stat(y.moved(j.id))
		movable := slices.Contains(waiting, s) && len(s.parts) == 1 && j.required == "" && !j.reserved && unmoved != nil
		if movable && len(left.elsewhere(s.cards, j.partitions, nil, y.hosts)) > 0 { // only then is its own list worth a command
			own, err := y.Slurm.excluded(ctx, j)
			if err != nil {
				return err
			}
			excluded := expand(own, mostNodes)
			if more := left.elsewhere(s.cards, j.partitions, excluded, y.hosts); len(more) > 0 {
				return y.exclude(ctx, s, own, append(excluded, more...))
			}
		}
		if keeps {
			left.close(s.judgement)
		}
	}
	return nil
}

// close takes away the watts of a cap under which they are kept for a job that waits.
func (s *supply) close(waits *pb.Judgement) {
	_, capped := s.feeders[waits.GetFeeder()]
	switch part := int(waits.GetLimitPart()); {
	case waits.GetLimit() != "" && part < len(s.limits): // or the wiring has just changed
		s.limits[part] = 0
	case waits.Feeder == nil:
		s.site = 0
	case capped:
		s.feeders[waits.GetFeeder()] = 0
	}
}

// elsewhere looks for watts for a job on its own nodes and on idle ones of the same kinds. If it finds them, it returns the
// nodes that Slurm must keep the job off: all the others that could not power the whole of it.
func (s *supply) elsewhere(cards map[string]int, partitions, excluded []string, nodes inventory) (avoid []string) {
	var free []string
	for name, n := range nodes {
		if (n.idle() || cards[name] > 0) && n.in(partitions) && !slices.Contains(excluded, name) {
			free = append(free, name)
		}
	}
	slices.SortFunc(free, func(a, b string) int {
		return cmp.Or(cmp.Compare(s.nodes[a].GetLeastW(), s.nodes[b].GetLeastW()), strings.Compare(a, b))
	})
	trial, chosen, size, moves := supply{s.site, maps.Clone(s.feeders), slices.Clone(s.limits), s.nodes}, map[string]bool{}, 0, false
	for _, own := range slices.SortedFunc(maps.Keys(cards), func(a, b string) int { return cmp.Or(cards[b]-cards[a], strings.Compare(a, b)) }) {
		i := slices.IndexFunc(free, func(name string) bool {
			return !chosen[name] && nodes[name].kind == nodes[own].kind && (nodes[name].idle() || cards[name] >= cards[own]) && trial.powers(name, cards[own])
		})
		if i < 0 {
			return nil
		}
		trial.spend(free[i], cards[own])
		chosen[free[i]], size, moves = true, size+cards[own], moves || cards[free[i]] == 0
	}
	for name, n := range nodes {
		if moves && !chosen[name] && n.in(partitions) && !s.powers(name, size) {
			avoid = append(avoid, name)
		}
	}
	return avoid
}

func (y *yielder) moved(id string) string { return filepath.Join(y.Settings.Gate, id+movedSuffix) }

// exclude requeues a job with another list of excluded nodes in place of its own.
func (y *yielder) exclude(ctx context.Context, s *start, own string, nodes []string) error {
	j := s.parts[0]
	if err := os.WriteFile(y.moved(j.id), fmt.Appendf(nil, "%d %s", j.restarts+1, own), 0o644); err != nil {
		return err
	}
	slices.Sort(nodes)
	return y.recall(ctx, s, y.waits, returnAfter, "other nodes have watts for it", "ExcNodeList="+strings.Join(nodes, ","))
}

// find returns the job that has a number, or nil if it has finished. A task that the listing hides in its array's row is asked for.
func (y *yielder) find(ctx context.Context, id string) (*job, error) {
	if j := numbered(y.jobs, id); j != nil {
		return j, nil
	}
	return y.Slurm.job(ctx, id)
}

// undoMoves gives moved jobs their own lists back. Slurm changes only that of a pending job.
func (y *yielder) undoMoves(ctx context.Context, now time.Time) error {
	files, err := filepath.Glob(y.moved("*"))
	for _, file := range files {
		info, failed := os.Stat(file)
		text, unread := os.ReadFile(file)
		if failed != nil || unread != nil || info.ModTime().After(y.listed) {
			continue
		}
		attempt, own, _ := strings.Cut(string(text), " ")
		j, failed := y.find(ctx, strings.TrimSuffix(filepath.Base(file), movedSuffix))
		if j != nil {
			if j.state != pending || j.restarts == number(attempt) && now.Sub(info.ModTime()) < movedFor {
				continue
			}
			failed = y.Slurm.change(ctx, "update", "JobId="+j.ref, "ExcNodeList="+own)
		}
		if failed == nil {
			failed = os.Remove(file)
		}
		err = errors.Join(err, failed)
	}
	return err
}
