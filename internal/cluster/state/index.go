package state

import "splay/internal/base/site"

// putJob stores job in place of old, which is nil for a new one.
func (s *State) putJob(old, job *Job) {
	if job.State != Queued {
		job.Nominated, job.Awaits, job.Held = nil, nil, NotHeld
	}
	if job.State != Running {
		job.PinnedSecrets = nil
	}
	if job.State == Running || old != nil && old.State == Running {
		s.wobbles = nil
	}
	s.jobs.Set(job.ID, job)
	s.changes.Jobs = append(s.changes.Jobs, JobChange{old, job})
	switch {
	case old == nil && job.Key != "":
		s.keys.Set(userKey(job.User, job.Key), job.ID)
	case old != nil && old.State == job.State:
		return
	case old != nil:
		s.indexJob(old, -1)
		if old.State.Placed() && !job.State.Placed() {
			s.chargeAttempt(job.HeldUntil(s.changes.At), old)
		}
	}
	s.indexJob(job, +1)
}

// indexJob enters a job in all that depends on its state, or with sign -1 takes it out.
func (s *State) indexJob(job *Job, sign int) {
	for _, key := range [...]listKey{{"", job.State, job.ID}, {job.User, job.State, job.ID}} {
		if sign > 0 {
			s.listed.Set(key)
		} else {
			s.listed.Delete(key)
		}
	}
	s.counts[job.State] += sign
	s.indexGang(job, sign)
	if job.State.Finished() {
		s.countRecord(job, sign)
		if sign > 0 {
			s.finished.Set(job.Finish, job.ID)
			s.noteFinish(job)
		} else {
			s.finished.Delete(job.Finish)
		}
		return
	}
	s.indexAwaits(job, job.Awaits, sign)
	s.ledger.Count(job.Project, job.use(), sign)
	s.activeBytes += sign * job.Spec.bytes()
	user := s.User(job.User)
	user.ActiveBytes += sign * job.Spec.bytes()
	if job.State == Queued {
		user.Queued += sign
	} else {
		s.countPlaced(job, sign)
		user.Running += sign
		user.Accelerators += sign * job.Accelerators
	}
	s.users.Set(user.Name, user)
}

// putNode stores node in place of old, which is nil for a new one.
func (s *State) putNode(old, node *Node) {
	s.changes.Nodes = append(s.changes.Nodes, node)
	s.wobbles = nil
	s.noteNode(old, node)
	s.followFloor(old, node)
	if old == nil {
		s.names.Set(node.Name, node.ID)
		s.seat(node)
	} else {
		s.reweigh(old, node)
		s.tally(old, -1)
	}
	if old == nil || node.Removed || !sameKind(old, node) {
		if old != nil {
			s.countKind(old, -1)
			s.countLot(old, -1)
			s.countExtent(old, -1)
		}
		if !node.Removed {
			s.countKind(node, +1)
			s.countLot(node, +1)
			s.countExtent(node, +1)
		}
	}
	if node.Removed {
		s.nodes.Set(node.ID, nil)
		s.names.Delete(node.Name)
		s.seat(node)
		s.forgetSharesOn(node)
		return
	}
	s.nodes.Set(node.ID, node)
	s.tally(node, +1)
	s.reportFailed(old, node)
}

// growFeeders makes sure that a feeder has its sums.
func (s *State) growFeeders(id site.FeederID) {
	for len(s.feeders) <= int(id) {
		s.feeders = append(s.feeders, Tally{})
	}
}

func (s *State) tally(node *Node, sign int) {
	s.growFeeders(node.Feeder)
	s.sizes[node.Hardware.Accelerators] += int32(sign)
	s.indexWork(node, sign)
	s.countWaiting(node, sign)
	s.countInPools(node, sign)
	s.addNode(&s.total, node, sign)
	s.addNode(&s.feeders[node.Feeder], node, sign)
}

func (s *State) addNode(t *Tally, node *Node, sign int) {
	h := &node.Hardware
	used, each := h.Accelerators-node.Free().Count(), s.LeastWatts(h)
	t.Nodes += sign
	t.overshoot += site.Watts(sign) * overshootAtFloor(h)
	t.Exposure = t.Plus(node.Exposure(), site.Watts(sign))
	t.Weights += site.Watts(sign) * node.Weight()
	t.Gaps += site.Watts(sign) * node.Gap()
	t.IdleGaps += site.Watts(sign) * node.IdleGap()
	t.SuspectLeast += site.Watts(sign) * (s.suspectNeed(node) - s.Saved(node, node.suspects()))
	if node.Unsettled {
		t.Unsettled += sign
	}
	if node.Awaits != awaitsNothing {
		t.awaiting += sign
	}
	if node.Revoked {
		t.revoked += sign
	}
	if node.passing() {
		t.Passing += sign
	}
	if node.ImposedOn != 0 {
		t.Imposed += sign
	}
	t.Offered += sign * node.Offered()
	if node.Absent { // its accelerators are not known
		return
	}
	t.Accelerators += sign * h.Accelerators
	t.Used += sign * used
	t.UsedPeaks += site.Watts(sign*used) * h.Peak
	t.UsedSpans += site.Watts(sign*used) * h.Cost(h.Peak-h.Floor)
	t.OutOfService += sign * node.OutOfService.Count()
	t.Doubtful += sign * node.Doubtful.Count()
	t.Foreign += sign * int(node.Foreign)
	if h.ByFiller {
		t.WithFiller += sign * h.Accelerators
	}
	if !h.Burns() {
		t.WithoutBallast += sign * h.Accelerators
	}
	if node.Mode != site.Schedule {
		t.Adopting += sign * h.Accelerators
	}
	admitted := site.Watts(sign * (used - node.unadmitted().Count()))
	saved := site.Watts(sign) * s.Saved(node, ^site.Slots(0))
	t.Least += admitted*each - saved
	protected := site.Watts(sign) * s.beyondLeast(node)
	t.Least += protected
	t.Protected += protected
	t.Saved += saved
	t.Peaks += admitted * h.Cost(h.Peak-h.Floor)
	t.LeastFull += site.Watts(sign*h.Accelerators) * each
}

// Fewest returns the fewest nodes that a job of this size could run on.
func (s *State) Fewest(accelerators int) int {
	nodes := 0
	for size := site.MaxAccelerators; size > 0 && accelerators > 0; size-- {
		n := min(int(s.sizes[size]), (accelerators+size-1)/size)
		nodes += n
		accelerators -= n * size
	}
	return nodes
}
