package state

import (
	"bytes"
	"slices"
	"testing"

	"splay/internal/base/site"
	"splay/internal/power/wire"
)

// ticketed returns a command under a new ticket.
func (r *rig) ticketed(c Command) Command {
	c.Ticket = r.ok(Command{DrawTicket: true}).Ticket
	return c
}

func TestALateCopyNeverUndoesALaterChange(t *testing.T) {
	enrol := func(bad site.Slots) Command {
		return Command{Enrol: &NodeSpec{Name: "n1", Hardware: hardware, OutOfService: bad}}
	}
	remove, feeder := Command{RemoveNode: &RemoveNode{Node: 1}}, new(site.FeederID(1))
	for name, changes := range map[string][]Command{ // the late one, and those that overtake it
		"cap":                   {{SetCap: &SetCap{Watts: 90_000}}, {SetCap: &SetCap{Watts: 20_000}}},
		"cap, set as it was":    {{SetCap: &SetCap{Watts: 90_000}}, {SetCap: &SetCap{Watts: 24_000}}},
		"feeder's cap":          {{SetCap: &SetCap{Feeder: feeder}}, {SetCap: &SetCap{Watts: 9000, Feeder: feeder}}},
		"quota":                 {{SetQuota: &SetQuota{User: "ada", Reset: true}}, {SetQuota: &SetQuota{User: "ada", Quota: Quota{Accelerators: new(8)}}}},
		"reset of a quota":      {{SetQuota: &SetQuota{User: "ada", Quota: Quota{Priority: new(int32(9))}}}, {SetQuota: &SetQuota{User: "ada", Reset: true}}},
		"part of the swing":     {{SetSwing: &SetSwing{Ballast: new(true), Ready: new(true)}}, {SetSwing: &SetSwing{Ready: new(false)}}},
		"swing":                 {{SetSwing: &SetSwing{Ballast: new(true)}}, {SetSwing: &SetSwing{Ballast: new(false)}}},
		"drain":                 {{Drain: &Drain{Node: 1, Undo: true}}, {Drain: &Drain{Node: 1, Reason: "smoke"}}},
		"allocator":             {{SetAllocator: &Allocator{ID: 101, Address: "a:1"}}, {SetAllocator: &Allocator{ID: 101}}},
		"member":                {{Member: 4}, {Member: 4}},
		"holds":                 {{ReleaseQueue: &ReleaseQueue{}}, {ConfirmCap: &ConfirmCap{Watts: 24_000, Force: true}}},
		"enrolment":             {enrol(0), enrol(1)},
		"enrolment, then gone":  {enrol(0), remove},
		"removal, then back on": {remove, enrol(0)},
		"revocation of a name":  {{RevokeNode: &RevokeNode{Node: 3}}, remove, enrol(0)},
		"drain of a name":       {{Drain: &Drain{Node: 3}}, remove, enrol(0)},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 2)
			if name == "holds" {
				r.SkipAhead(r.now, 0)
			}
			late := r.ticketed(changes[0])
			for _, later := range changes[1:] {
				r.ok(r.ticketed(later))
			}
			before := r.Encode()
			r.State = must(Decode(before))
			if r.refuses(late, Overtaken, "later change"); !bytes.Equal(r.Encode(), before) {
				t.Error("the late copy has changed the state")
			}
			plain := r.ticketed(changes[0])
			plain.SentAfter = new(uint64(0))
			r.refuses(*must(DecodeCommand(plain.Encode())), Overtaken, "no ticket")
		})
	}
}

func TestALaterChangeIsNeverRefusedForAnEarlierOneOrAnothersSubject(t *testing.T) {
	r := newRig(t, 2)
	raise, cut := r.ticketed(Command{SetCap: &SetCap{Watts: 90_000}}), r.ticketed(Command{SetCap: &SetCap{Watts: 20_000}})
	revoke := r.ticketed(Command{RevokeNode: &RevokeNode{Node: 1}})
	r.ok(r.ticketed(Command{SetCap: &SetCap{Watts: 9000, Feeder: new(site.FeederID(1))}}))
	r.ok(r.ticketed(Command{Enrol: &NodeSpec{Name: "n1", Hardware: hardware}}))
	for _, c := range []Command{raise, cut, revoke} {
		r.ok(c)
	}
	if !r.ok(cut).Duplicate || r.Book().Cap != 20_000 {
		t.Errorf("the cap is %v, or a repeat was applied", r.Book().Cap)
	}
}

func TestATicketDoesNotOutlastARestore(t *testing.T) {
	r := newRig(t, 1)
	release := r.ticketed(Command{ConfirmCap: &ConfirmCap{Watts: 12_000}})
	r.SkipAhead(r.now, 0)
	r.refuses(release, Overtaken, "restored")
}

func TestARepeatedListOfCancellationsEndsNoOtherJob(t *testing.T) {
	r := newRig(t, 1)
	first, second := r.ok(submission(1)).Job, r.ok(submission(1)).Job
	cancel := r.ticketed(Command{Cancels: []Cancel{{Job: first}}})
	r.ok(cancel)
	cancel.Cancels = []Cancel{{Job: second}}
	if got, _ := r.ok(cancel).Cancelled(); !slices.Equal(got, []site.JobID{first}) {
		t.Errorf("the repeat is told of jobs %v", got)
	}
	r.want(second, Queued, "")
}

func TestAListOfWorkThatIsOlderThanAJobsEndIsRefused(t *testing.T) {
	r := newRig(t, 1)
	r.ok(Command{Enrol: &NodeSpec{Name: "n1", Hardware: hardware, Mode: site.Adopt}})
	list := Command{Adopt: &Adopt{Node: 1, Work: []Work{{Gang: "a", User: "ada", Slots: 1, Members: 1, Total: 1}}}}
	r.ok(list)
	late := r.ticketed(list)
	r.end(1, 1, wire.TaskDone, 0)
	r.refuses(late, Overtaken, "later change")
}

func TestAChangeIsJudgedByTheQuotasAndTokensThatStandWhenItIsApplied(t *testing.T) {
	r := newRig(t, 1)
	urgent := submission(1)
	urgent.Submit.Spec.Priority, urgent.Submit.From = 100, FromUser
	r.refuses(urgent, Forbidden, "over the 0")
	urgent.Submit.From, urgent.Bearer = FromOperator, "eve"
	r.ok(urgent)
	r.ok(Command{RevokeToken: &RevokeToken{ID: "eve"}})
	r.refuses(urgent, Forbidden, "revoked")

	r.counts[Queued] = MaxQueued - MaxQueued/reserveParts
	plain := submission(1)
	plain.Submit.From, plain.Roomy = FromUser, true
	r.refuses(plain, Full, "kept for operators")
}

func TestAJobThatStartsMeanwhileIsNotCancelledAsQueued(t *testing.T) {
	r := newRig(t, 1)
	starts, waits := r.ok(submission(8)).Job, r.ok(submission(8)).Job
	cancel := r.ticketed(Command{Cancels: []Cancel{{Job: starts, Only: []JobState{Queued}}, {Job: waits, Only: []JobState{Queued}}}})
	r.start(starts, 1)
	if got, _ := r.ok(cancel).Cancelled(); !slices.Equal(got, []site.JobID{waits}) {
		t.Errorf("jobs %v are said to be cancelled", got)
	}
	r.want(starts, Running, "")
}

func TestChangesThatTouchNothingInCommonPassInAnyOrder(t *testing.T) {
	quota := func(q Quota) Command { return Command{SetQuota: &SetQuota{User: "ada", Quota: q}} }
	for name, changes := range map[string][]Command{
		"cancellations": {{By: "ada", Cancels: []Cancel{{Job: 1}}}, {By: "ada", Cancels: []Cancel{{Job: 2}}}, {By: "ada"}},
		"quota":         {quota(Quota{Accelerators: new(8)}), quota(Quota{Priority: new(int32(1))}), quota(Quota{PowerPriority: new(int32(1))})},
		"swing":         {{SetSwing: &SetSwing{Ballast: new(false)}}, {SetSwing: &SetSwing{Budget: new(site.Watts(900))}}, {SetSwing: &SetSwing{Ready: new(true)}}},
		"holds":         {{ConfirmCap: &ConfirmCap{Watts: 24_000}}, {ConfirmCap: &ConfirmCap{Watts: 24_000}}, {ReleaseQueue: &ReleaseQueue{}}, {ReleaseQueue: &ReleaseQueue{}}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 2)
			r.ok(submission(1))
			r.ok(submission(1))
			for i := range changes {
				changes[i] = r.ticketed(changes[i])
			}
			for range 2 { // and each may be repeated after the others
				for _, change := range slices.Backward(changes) {
					r.ok(change)
				}
			}
		})
	}
}

func TestAListOfCancellationsThatIsForgottenIsNotMadeAgain(t *testing.T) {
	r := newRig(t, 1)
	job := r.ok(submission(1)).Job
	first, others := r.ticketed(Command{By: "ada"}), r.ticketed(Command{By: "ad", Cancels: []Cancel{{Job: job}}})
	r.ok(first)
	for range 2 * keepCancelled / listWeight {
		r.ok(r.ticketed(Command{By: "ada"}))
	}
	if r.State = must(Decode(r.Encode())); r.marks.Len() > keepCancelled/listWeight+1 {
		t.Errorf("%d lists are remembered", r.marks.Len())
	}
	first.Cancels = []Cancel{{Job: job}}
	r.refuses(first, Overtaken, "later change")
	r.ok(others)
}
