package admit

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// measure says that every running job can use no more than some limit, or with 0 that none has been measured.
func (r *rig) measure(limit site.Watts) {
	var draws []state.Draw
	for job := range r.state.Jobs(state.Running) {
		draws = append(draws, state.Draw{Job: job.ID, Attempt: job.AttemptNumber, Limit: limit})
	}
	r.apply(state.Command{Draws: draws})
}

// checkFirmNeeds fails unless the jobs that never give way fit every cap, whatever they come to draw.
func (r *rig) checkFirmNeeds() {
	firm := state.Load{}
	for job := range r.state.Jobs(state.Running) {
		each := map[bool]site.Watts{false: 400, true: 1400}[job.Protected]
		for _, piece := range job.Placement {
			for _, limit := range r.state.CapsOver(r.state.Node(piece.Node)) {
				if _, named := limit.Pool(); named || job.Protected || !job.Borrows {
					firm[limit] += each * site.Watts(piece.Slots.Count())
				}
			}
		}
	}
	for limit, watts := range firm {
		if room := r.state.HeadroomUnder(limit) + r.state.Under(limit).Least; watts > room {
			r.Fatalf("cap %d has %v for jobs, and those that never give way may need %v", limit, room, watts)
		}
	}
}

// Protected jobs come to a site that an endless stream keeps full of borrowers. None takes what another job may want back, and none starves.
func TestSearchForAProtectedJobThatBorrowsOrStarves(t *testing.T) {
	for seed := range 40 * *trialsTimes {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r, pick := newRig(t, 6, 8, 1), rand.New(rand.NewPCG(seed, 3)).IntN
			cards := func(least, most int) site.Watts { return site.Watts(400 * (least + pick(most-least))) }
			r.setCap(r.state.Total().Floors + cards(16, 70))
			if seed%2 == 1 {
				r.wireRacks(cards(4, 40), cards(4, 40), cards(4, 40))
			}
			stream := func() {
				r.checkFirmNeeds()
				r.topUp(3, "stream", of(2), 20*time.Second)
				if pick(30) == 0 {
					r.measure([]site.Watts{0, 600, 700, 800}[pick(4)])
				}
			}
			for range 6 {
				r.run(10*time.Second, stream)
				spec := state.Spec{Accelerators: 1 + pick(14), Shape: []state.Shape{state.Even, state.Split}[pick(2)], Protected: true}
				if r.state.NeverFits(spec.Demand()) == nil {
					job := r.add(spec, r.about(20*time.Second))
					r.packing[job] = r.now.Add(-packPatience)
					r.await(job, 8*time.Minute, stream)
				}
			}
		})
	}
}
