package agentd

import (
	"testing"
	"time"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
	"splay/internal/daemon/translate"
	"splay/internal/lab/apitest"
)

// Agents are upgraded first, and the controllers store the word only once all of them are upgraded too.
func TestANodeRepeatsThatItIsAWitnessUntilThatIsStored(t *testing.T) {
	for name, start := range map[string]func(testing.TB) *apitest.Site{"upgraded": apitest.Start, "not upgraded": apitest.StartUnupgraded} {
		t.Run(name, func(t *testing.T) {
			s := start(t)
			hardware := &pb.Hardware{Gpus: 1, PeakW: 300, FloorW: 100, IdleW: 50}
			enrolment := &pb.EnrolRequest{Name: "new", Secret: "a long enough secret", Hardware: hardware}
			enrolled, err := s.Client(auth.NewClaims(auth.Enroller, "racks")).Enrol(t.Context(), enrolment)
			if err != nil {
				t.Fatal(err)
			}
			credential := translate.Credential(enrolled)
			claims := auth.NodeClaims(credential.Node)
			claims.Era = credential.Era()
			m := &machine{witness: true}
			m.health.judged.Store(true)
			r := &reporter{machine: m, api: s.Client(claims), enrolment: enrolment}
			if err := r.enrolAgain(t.Context()); err != nil {
				t.Fatal(err)
			}
			// Every node of a large site repeats it, so none may do so soon.
			if repeats := time.Until(r.repeatDue) > repeatEvery; repeats != (name == "not upgraded") {
				t.Errorf("it is to repeat its word at %v", r.repeatDue)
			}
		})
	}
}
