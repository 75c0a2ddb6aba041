package api

import (
	"testing"

	"splay/internal/base/auth"
	"splay/internal/cluster/state"
)

func TestATokenOfARotationThatWasGivenUpIsNotValid(t *testing.T) {
	step := func(key *auth.Cluster, err error) *auth.Cluster {
		if err != nil {
			t.Fatal(err)
		}
		return key
	}
	first := step(auth.New())
	lost, second := step(step(first.Add()).Use()), step(step(first.Add()).Use())
	token := state.Token{Key: uint32(lost.Generation()), Signer: lost.Fingerprint().String()}
	for name, key := range map[string]*auth.Cluster{"first": first, "lost": lost, "second": second} {
		if dropped := (&keys{Cluster: key}).dropped(token); dropped != (key != lost) {
			t.Errorf("under the %s key, that it is refused is %v", name, dropped)
		}
	}
}
