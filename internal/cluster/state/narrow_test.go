package state

import (
	"testing"
	"time"

	"splay/internal/base/site"
)

func TestAPassingSealRefusesNoJobThatCouldRunWithoutIt(t *testing.T) {
	r := newRig(t, 8)
	r.ok(Command{SetCap: &SetCap{Watts: r.Total().Floors + r.Total().LeastFull*6/10}})
	r.ok(Command{SetSwing: &SetSwing{Budget: new(site.Watts(1500)), Sealed: new(true)}})
	middling := r.ok(submission(24)).Job
	r.refuses(submission(32), NeverFits, "corridor")

	r.ok(Command{Misfits: []site.JobID{middling}})
	r.now = r.now.Add(MisfitGrace + time.Second)
	r.ok(Command{Misfits: []site.JobID{middling}})
	r.want(middling, Failed, "corridor")

	r.ok(Command{SetSwing: &SetSwing{Sealing: new(SealAlways)}})
	r.refuses(submission(24), NeverFits, "corridor")
}

func TestAJobThatOnlyItsShapeKeepsOutOfACorridorIsToldSo(t *testing.T) {
	r := newRig(t, 4)
	for feeder := range site.FeederID(2) {
		under := r.Under(Cap(feeder))
		r.ok(Command{SetCap: &SetCap{Feeder: &feeder, Watts: under.Floors + under.LeastFull*6/10}})
	}
	r.ok(Command{SetSwing: &SetSwing{Budget: new(site.Watts(2000)), Sealing: new(SealAlways), Sealed: new(true)}})
	job := submission(6)
	job.Submit.Spec.Shape = Even
	r.refuses(job, NeverFits, "lacks the width to power them in that shape")
	job.Submit.Spec.Shape = Split
	r.ok(job)
}
