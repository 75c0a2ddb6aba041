package state

import (
	"testing"

	"splay/internal/base/site"
)

func TestAJobThatFailsForItsUsersQuotaIsKnownByItsReason(t *testing.T) {
	r := newRig(t, 2)
	id := r.ok(submission(8)).Job
	r.ok(Command{SetQuota: &SetQuota{User: "ada", Quota: Quota{Accelerators: new(4)}}})
	r.ok(Command{Misfits: []site.JobID{id}})
	r.now = r.now.Add(MisfitGrace)
	r.ok(Command{Misfits: []site.JobID{id}})
	r.want(id, Failed, "may hold 4")
	if !FailedForQuota(r.Job(id).Reason) {
		t.Errorf("a teammate would be told %q", r.Job(id).Reason)
	}
}
