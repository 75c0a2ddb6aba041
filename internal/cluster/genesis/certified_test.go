package genesis

import (
	"os"
	"testing"
	"time"

	"splay/internal/base/auth"
	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/test/openbug"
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
		other = must(state.Decode(other.Encode()))
		if era := other.CertifiedEra(later); forgotten.ID != later.ID || era == 0 || era == forgotten.Era {
			t.Errorf("%s: node %d of era %d can pass for node %d, which is asked for era %d", name, forgotten.ID, forgotten.Era, later.ID, era)
		}
		for node := range other.Nodes(0) {
			if node.ID != later.ID && other.CertifiedEra(node) != 0 {
				t.Errorf("%s: node %d, of an earlier release, is asked for what its certificate lacks", name, node.ID)
			}
		}
	}
}

func TestAnOldNodeIsAskedForItsEraOnceItsAgentHasSuchACertificate(t *testing.T) {
	s := must(Build(Site{At: 2e18, Cap: 9000}))
	s.BeginEra(2e18) // as c5e4e74 founded a cluster
	node := enrolled(s, "old")
	for _, certified := range []bool{true, false} { // the agent is upgraded, and rolled back
		spec := node.NodeSpec
		spec.Certified = certified
		s.Apply(&state.Command{Enrol: &spec})
		s = must(state.Decode(s.Encode()))
		if era := s.CertifiedEra(s.Node(node.ID)); (era == node.Era) != certified {
			t.Errorf("a node of era %d that is certified: %v is asked for era %d", node.Era, certified, era)
		}
	}
}

func TestANodeOfAnEarlierReleasesClusterCannotBePosedAs(t *testing.T) {
	s := must(Restore(must(os.ReadFile(releasedBackup)), 2e18, 1, 0))
	for node := range s.Nodes(0) {
		openbug.Expect(t, "another cluster's node can pose as an old node's log server", s.CertifiedEra(node) == 0, "any certificate of node %d is taken", node.ID)
	}
}

func TestARevokedFirstTokenStaysRevokedInASecondFounding(t *testing.T) {
	key := must(auth.New())
	first, token := must(Found(Site{At: 2e18, Cap: 9000}, key.ID())), key.Sign(auth.Founder)
	first.Apply(&state.Command{RevokeToken: &state.RevokeToken{ID: auth.Founder.ID}})
	second := must(Found(Site{At: 3e18, Cap: 9000}, key.ID()))
	claims, err := key.Verify(token, time.Now())
	openbug.Expect(t, "a second founding revives operator.token", err == nil && !claims.NeedsRecord() && !second.Revoked(claims.ID), "the token stands")
}
