package state

import "testing"

// The counts are set by hand, since to fill a state takes half a minute. The benchmark of the largest state, in test/e2e, does that.
func TestEachFormatsCommandsHaveItsLimits(t *testing.T) {
	for roomy, most := range map[bool]extent{
		false: {nodes: 200_000, queued: 500_000, userQueued: 400_000, activeBytes: 256 << 20},
		true:  {nodes: 250_000, queued: 1_000_000, userQueued: 800_000, activeBytes: 512 << 20},
	} {
		job := submission(1)
		job.Roomy, job.Submit.Spec.Dir = roomy, "/"
		for refusal, fill := range map[string]func(*rig){
			"jobs are waiting": func(r *rig) { r.counts[Queued] = most.queued - 1 },
			"labels take":      func(r *rig) { r.activeBytes = most.activeBytes - job.Submit.Bytes() },
			"already has": func(r *rig) {
				user := r.User(job.Submit.Spec.User)
				user.Queued = most.userQueued - 1
				r.users.Set(user.Name, user)
			},
		} {
			r := newRig(t, 1)
			fill(r)
			r.ok(job)
			r.refuses(job, Full, refusal)
		}

		r := newRig(t, 1)
		r.total.Nodes = most.nodes - 1
		r.ok(Command{Enrol: &NodeSpec{Name: "last", Hardware: hardware}, Roomy: roomy})
		r.refuses(Command{Enrol: &NodeSpec{Name: "over", Hardware: hardware}, Roomy: roomy}, Full, "already has")
	}
}
