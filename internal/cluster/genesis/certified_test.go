package genesis

import (
	"os"
	"testing"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

func enrolled(s *state.State, name string) *state.Node {
	result, _ := s.Apply(&state.Command{Enrol: &state.NodeSpec{Name: name, Hardware: site.Hardware{Accelerators: 1, Peak: 700, Floor: 200}}})
	return s.Node(result.Node)
}

func TestNodesThatShareAnIDAreAskedForDifferentCertificates(t *testing.T) {
	backup := must(os.ReadFile(releasedBackup))
	for name, begin := range map[string]func(now site.Time) (*state.State, error){
		"founding": func(now site.Time) (*state.State, error) { return Found(Site{At: now, Cap: 9000}, 1) },
		"restore":  func(now site.Time) (*state.State, error) { return Restore(backup, now, 1, 0) },
	} {
		one, other := must(begin(2e18)), must(begin(3e18))
		forgotten, later := enrolled(one, "forgotten"), enrolled(other, "later")
		if era := must(state.Decode(other.Encode())).Node(later.ID).Era; forgotten.ID != later.ID || era == 0 || era == forgotten.Era {
			t.Errorf("%s: node %d of era %d can pass for node %d, which is asked for era %d", name, forgotten.ID, forgotten.Era, later.ID, era)
		}
	}
}
