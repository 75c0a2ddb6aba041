package state

import (
	"slices"

	"splay/internal/base/site"
)

// keepOrigins is how many runs of controllers are remembered. A command would
// have to stay in the network through that many restarts to be applied twice.
const keepOrigins = 64

// Changes lists the records that one command replaced, in order.
type Changes struct {
	At    site.Time
	Jobs  []JobChange
	Nodes []*Node
	// Losses are the tasks that were lost, never started, or given up with a silent node.
	Losses []Loss
	// Quotas reports that the quota of the user QuotaOf may have changed, or the default if that is empty.
	Quotas  bool
	QuotaOf string
	// Guarantee names the project whose terms may have changed, if any have.
	Guarantee string
	// Wiring reports that the wiring was replaced.
	Wiring bool
	// Slices reports that any node's slices of the named limits may have changed.
	// Unless Racks is nil, only those of the racks that it marks have.
	Slices bool
	Racks  map[int]bool

	releases  []release
	tenures   []tenure
	nodeEdits []nodeEdit
	// lostDefaults are the users, as they were, whose default project has ended with their right to it.
	lostDefaults []User
	// ripenedFor are the users for whom a dependency has become ripe. A name may come more than once.
	ripenedFor []string

	// effort is what [Changes.Effort] cannot tell from the lists.
	effort int

	extent extent // that the command may fill
}

// Loss is a task that a node has lost at the time Ended. Job is as it was until that was known.
type Loss struct {
	Job   *Job
	Node  site.NodeID
	Ended site.Time
}

// JobChange is one change of a job. Old is nil for a new job.
type JobChange struct{ Old, New *Job }

// Apply carries out a command, and keeps parts of it. The changes are valid
// until the next call.
//
// A command with an Origin is skipped unless it is later than the last from the
// same run. Its proposer can tell so from [State.Applied].
func (s *State) Apply(c *Command) (Result, Changes) {
	s.changes = Changes{At: c.At, Jobs: s.changes.Jobs[:0], Nodes: s.changes.Nodes[:0], extent: extentOf(c.Roomy)}
	was := s.version
	if s.version < Newest {
		s.raise(c.Needs())
	}
	if c.Origin.Run != 0 {
		if c.Origin.Seq <= s.Applied(c.Origin.Run) {
			return Result{Duplicate: true}, s.changes
		}
		others := slices.DeleteFunc(slices.Clone(s.head.Origins), func(o Origin) bool { return o.Run == c.Origin.Run })
		s.head.Origins = appendLatest(others, c.Origin, keepOrigins)
	}
	s.noteAwakening(c)
	s.noteClockDoubt(c)
	if refusal := c.Check(); refusal != nil {
		return Result{Refusal: refusal}, s.changes
	}
	if c.Bearer != "" && s.Revoked(c.Bearer) {
		return refused(Forbidden, "the token has been revoked"), s.changes
	}
	result := s.dispatchOnRecord(c)
	s.ripen(c)
	s.keepMetering(c)
	for _, slowdown := range c.Slowdowns {
		s.addSlowdown(slowdown)
	}
	s.followEnds()
	s.unlockHeard()
	s.followFloors()
	s.followRating()
	s.markBorrowers(c.Silent)
	s.keepRecords(c, was)
	s.retire()
	return result, s.changes
}

func (s *State) dispatch(c *Command) Result {
	switch {
	case c.DrawTicket:
		return Result{Ticket: s.drawTicket()}
	case c.Submit != nil, c.Pulled != nil, c.Cancel != nil, c.Hold != nil, c.SignalJob != nil, c.RequeueJob != nil, c.UpdateJob != nil, c.OpenSession != nil:
		return s.dispatchJob(c)
	case c.SetQuota != nil:
		return s.setQuota(c.SetQuota)
	case c.Enrol != nil && c.Resumes != 0:
		return s.enrolAndResume(c)
	case c.Stop != nil:
		return s.stopAgent(c.Stop)
	case c.Enrol != nil:
		return s.enrolWithRoom(c)
	case c.Drain != nil:
		return s.drain(c.Drain)
	case c.RevokeNode != nil:
		return s.revokeNode(c.At, c.RevokeNode.Node)
	case c.RemoveNode != nil:
		return s.removeNode(c.At, c.RemoveNode.Node)
	case c.Adopt != nil && c.Adopt.Checked:
		return s.adoptChecked(c.At, c.Adopt)
	case c.Adopt != nil:
		return s.adopt(c.At, c.Adopt)
	case c.Claim != nil:
		return s.claim(c.At, c.Claim)
	case c.Progress != nil:
		return s.progress(c.At, c.Progress)
	case c.SetCap != nil:
		return s.setCap(c.At, c.By, c.SetCap)
	case c.SetWiring != nil:
		return s.setWiring(c.At, c.SetWiring)
	case len(c.LowerLimits) > 0:
		return s.lowerLimits(c.LowerLimits)
	case c.Sources != nil:
		return s.reportSources(c.Sources)
	case c.Curtail != nil:
		return s.curtail(c.At, c.By, c.Curtail)
	case c.EndCurtailment != nil:
		return s.endCurtailment(c.At, c.By, c.EndCurtailment)
	case c.SetOutageCap != nil:
		return s.setOutageCap(c.SetOutageCap)
	case c.Unlock != nil:
		return s.unlock(c.Unlock.Node)
	case c.Down != nil:
		return s.down(c.At, c.Down)
	}
	return s.dispatchSetting(c)
}

// dispatchSetting carries out the changes of the site's policy, servers and credentials, or else a command's lists.
func (s *State) dispatchSetting(c *Command) Result {
	switch {
	case c.SetSecret != nil:
		return s.setSecret(c.At, c.SetSecret)
	case c.SetProject != nil:
		return s.setProject(c.SetProject)
	case c.SetPrivacy != nil:
		s.head.Private = c.SetPrivacy.On
		return Result{}
	case c.SetDefaultProject != nil:
		return s.setDefaultProject(c.SetDefaultProject)
	case c.SpareDarkLimits != nil:
		return s.spareDarkLimits()
	case c.ReplacePanels != nil:
		s.replacePanels(c.ReplacePanels)
		return Result{}
	case c.ConfirmPanel != nil:
		s.confirmPanel(c.ConfirmPanel)
		return Result{}
	case c.JudgeHangs != nil:
		s.judgeHangs(c.At, c.JudgeHangs)
		return Result{}
	case c.ClockStep != nil:
		return s.stepClock(c.At, c.ClockStep)
	case c.SetLeast != nil:
		return s.setLeast(c.SetLeast)
	case c.SetAllocator != nil:
		return s.setAllocator(c.SetAllocator)
	case c.SetSwing != nil:
		return s.setSwing(c.SetSwing)
	case c.ConfirmCap != nil:
		return s.confirmCap(c.At, c.By, c.ConfirmCap)
	case c.ReleaseQueue != nil:
		return s.releaseQueue()
	case c.IssueToken != nil:
		return s.issueToken(c)
	case c.SetProvider != nil:
		return c.SetProvider.apply(s, c)
	case c.FreeNames != nil:
		return c.FreeNames.apply(s, c)
	case c.RenewSignIn != nil:
		return c.RenewSignIn.applyFrom(s, c)
	case c.RevokeToken != nil:
		return s.revokeToken(c.At, c.By, c.RevokeToken.ID)
	}
	s.takeSeen(c)
	s.applyBatch(c)
	return Result{}
}

// dispatchJob carries out what users ask for their jobs, and what nodes say of their images.
func (s *State) dispatchJob(c *Command) Result {
	switch {
	case c.Cancel != nil:
		return s.cancel(c.At, c.By, c.Cancel)
	case c.Pulled != nil:
		return s.pulled(c.Pulled)
	case c.Hold != nil:
		return s.hold(c.By, c.Hold)
	case c.UpdateJob != nil:
		return c.UpdateJob.apply(s)
	case c.SignalJob != nil:
		return s.signalJob(c)
	case c.OpenSession != nil:
		return s.openSession(c)
	case c.RequeueJob != nil:
		return s.requeueJob(c.At, c.By, c.RequeueJob)
	}
	if refusal := first(s.awaitsWitnesses(c.Submit), s.unfair(c.Submit)); refusal != nil {
		return Result{Refusal: refusal}
	}
	return s.submit(c.At, c.By, c.Submit, c.Explain)
}

// dispatchEnrol carries out the kinds of enrolment.
func (s *State) dispatchEnrol(c *Command) Result {
	if c.TakesEra {
		s.takeEra(c.Enrol.Name)
	}
	if c.Rebase {
		if refusal := s.rebase(c.Enrol); refusal != nil {
			return Result{Refusal: refusal}
		}
	}
	switch {
	case c.Former != Former{} && c.Settles:
		return s.settleDisowned(c.Enrol.Name, c.Former)
	case c.Former != Former{}:
		return s.listFormer(c.At, c.Enrol, c.Former)
	case c.Settles:
		return s.checkIn(c.At, c.Enrol)
	}
	return s.enrol(c.At, c.Enrol)
}

// applyBatch carries out the lists in a command. An item that no longer applies is skipped.
func (s *State) applyBatch(c *Command) {
	if c.BearsSiteTime() && s.Version() >= V2 {
		s.head.Led = c.At
	}
	for i := range c.Cancels {
		s.cancel(c.At, c.By, &c.Cancels[i])
	}
	s.pauseFor(c.At, c.CancelsNext)
	for _, change := range c.Recounts {
		if s.Takes(change) {
			s.recount(change)
		}
	}
	s.setMetered(c.Metered)
	if c.Fit != nil {
		s.fit(c.Fit)
	}
	if c.SetRaises != nil {
		s.setRaises(c.SetRaises)
	}
	if c.SetShareWeights != nil {
		s.head.ShareWeights = c.SetShareWeights.Weights
	}
	s.lendRoom(c.LendRoom)
	if c.Curb != nil {
		s.curb(c.At, c.Curb)
	}
	s.applyNeeds(c)
	for _, mark := range c.Borrowers {
		s.markBorrower(mark)
	}
	if c.Admission != nil {
		s.applyAdmission(c.Admission)
	}
	for i := range c.Starts {
		started := !s.head.QueueHeld && s.hasWattsFor(&c.Starts[i]) && s.Place(c.At, &c.Starts[i])
		if started {
			s.Appoint(c.Starts[i].Job, c.Panels[c.Starts[i].Job])
		}
		if started && c.Phased {
			s.awaitClaims(c.Starts[i].Job)
		}
		if !started && c.InOrder {
			break
		}
	}
	for _, end := range c.Ends {
		s.outdateWork(end)
		end = s.shedByNode(c.At, end)
		s.end(c.At, end)
	}
	if c.Skip != 0 {
		s.skip(c.Skip)
	}
	for _, overrun := range c.Overruns {
		s.overrun(c.At, overrun)
	}
	for _, id := range c.Misfits {
		s.judgeMisfit(c.At, id)
	}
	if c.JudgeUnstartable != nil {
		s.judgeUnstartable(c.At, c.JudgeUnstartable)
	}
	for _, id := range c.Stops {
		s.dismiss(id)
	}
	for i := range c.Offsets {
		s.setOffset(&c.Offsets[i])
	}
	for _, energy := range c.Energy {
		s.addEnergy(energy)
	}
	s.markEstimated(c.Estimated)
	for _, closed := range c.ClosedMeters {
		s.closeMeter(closed)
	}
	s.preemptAll(c)
	if c.Recovery != nil {
		s.applyRecovery(c.At, c.Recovery)
	}
	s.applyNodeFaults(c)
}

// applyNodeFaults carries out the lists in a command that are about silent and faulty nodes.
func (s *State) applyNodeFaults(c *Command) {
	for _, abandon := range c.Abandons {
		s.abandon(c.At, abandon)
	}
	for _, fence := range c.Fences {
		s.setFence(fence)
	}
	for _, aside := range c.Asides {
		s.setAside(c.At, aside)
	}
	for _, id := range c.Returns {
		s.bringBack(c.At, id)
	}
}

func (s *State) issueToken(c *Command) Result {
	token := *c.IssueToken
	if _, known := s.tokens.Get(token.ID); known {
		return refused(Conflict, "a token %q already exists", token.ID)
	}
	// Only issuing is limited: a revocation must always get through.
	if s.tokens.Len() >= MaxTokens {
		s.changes.effort += MaxTokens / 10
		for _, old := range s.tokens.Values() {
			if old.Expires != 0 && old.Expires < c.At {
				s.tokens.Delete(old.ID)
			}
		}
	}
	if s.tokens.Len() >= MaxTokens {
		return refused(Full, "there are already %d unexpired tokens", MaxTokens)
	}
	if s.version >= V6 {
		if refusal := s.admitToken(c); refusal != nil {
			return Result{Refusal: refusal}
		}
	}
	token.By, token.Issued, token.Revoked = c.By, c.At, false
	s.tokens.Set(token.ID, token)
	return Result{}
}

func (s *State) revokeToken(at site.Time, by, id string) Result {
	token, known := s.tokens.Get(id)
	if !known {
		token = Token{ID: id, By: by, Issued: at}
	}
	was := token.Revoked
	token.Revoked = true
	token.Session = nil
	s.tokens.Set(id, token)
	return Result{Duplicate: was}
}

func refused(code Code, format string, args ...any) Result {
	return Result{Refusal: refuse(code, format, args...)}
}

// appendLatest returns a new slice of the last limit of items and item.
func appendLatest[T any](items []T, item T, limit int) []T {
	return slices.Concat(items[max(0, len(items)+1-limit):], []T{item})
}
