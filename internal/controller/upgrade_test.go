package controller

import (
	"errors"
	"testing"

	"splay/internal/allocator"
	"splay/internal/consensus"
	"splay/internal/site"
	"splay/internal/state"
)

func TestNothingIsProposedThatAnOlderVoterWouldHaltAt(t *testing.T) {
	c := New(1, Config{Consensus: consensus.Config{Self: 1, Boot: 1}}, consensus.Stored{}, nil)
	c.state.SetVoters([]site.ControllerID{1, 2, 3})
	refused := func(command state.Command) (outdated bool) {
		c.Propose(1, &command, func(_ state.Result, err error) { outdated = errors.Is(err, ErrOutdated) })
		return outdated
	}
	ballast := state.Command{Enrol: &state.NodeSpec{Name: "n", Hardware: site.Hardware{Accelerators: 1, Peak: 100, Ballast: true}}}
	c.News(1, allocator.News{Vocabularies: map[site.ControllerID]uint32{2: 0, 3: state.Vocabulary}})
	if !refused(ballast) || refused(state.Command{SetCap: &state.SetCap{Watts: 1000}}) {
		t.Error("with an older voter, only what it cannot read must be refused")
	}
	even := func(nodes int) state.Command {
		return state.Command{Submit: &state.Submit{Spec: state.Spec{User: "u", Accelerators: 2, Shape: state.Even, Nodes: nodes}}}
	}
	if refused(even(0)) || !refused(even(2)) {
		t.Error("with an older voter, a job must be refused only if it asks for something new")
	}
	c.News(1, allocator.News{Vocabularies: map[site.ControllerID]uint32{2: state.Vocabulary}})
	if refused(ballast) {
		t.Error("it is still refused after the upgrade")
	}
}
