package hang

import (
	"math/rand/v2"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/wire"
)

// Each trial is a stall of the site, from which job 1 comes back late or never. It is played with no election, and again
// with one at a random instant. The election may have the job ended later, but must not be why it is ended.
func TestAnElectionEndsNoJobAsHung(t *testing.T) {
	const length = 5 * time.Minute
	ended := 0
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		seconds := func(most int) time.Duration { return time.Duration(random.IntN(most)) * time.Second }
		from := 10*time.Second + seconds(30)
		until := from + seconds(90)
		late, election := seconds(60), until-20*time.Second+seconds(50)
		scriptFrom := func(start time.Duration) says {
			return func(job site.JobID, _ uint32, into time.Duration) (wire.Lull, bool) {
				at := start + into
				if at > from && (at <= until || job == 1 && at <= until+late) {
					return rests(at - from), true
				}
				return wire.Lull{}, true
			}
		}
		calm, elected := newRig(t, 3, span), newRig(t, 3, span)
		calm.run(length, scriptFrom(0))
		elected.run(election, scriptFrom(0))
		elected.watch = New(elected.now)
		elected.run(length-election, scriptFrom(max(election, 0)))
		if calm.state.Job(1).State != state.Running {
			ended++
		} else if elected.state.Job(1).State != state.Running {
			t.Errorf("seed %d: an election at %v ends a job that outstays a stall from %v to %v by %v", seed, election, from, until, late)
		}
	}
	if ended == 0 {
		t.Error("no job outstayed its span")
	}
}
