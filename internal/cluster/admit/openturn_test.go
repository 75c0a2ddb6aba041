package admit

import (
	"fmt"
	"testing"
	"time"

	"splay/internal/cluster/state"
	"splay/test/openbug"
)

func TestAWideGangIsToldOverSeveralCommands(t *testing.T) {
	const nodes = 4096
	r := newRig(t, nodes, 4, 16)
	gang := r.add(state.Spec{Accelerators: 4 * nodes, Shape: state.Even}, 0)
	r.await(gang, time.Second, nil)
	_, changes := r.state.Apply(&state.Command{At: r.now, Cancel: &state.Cancel{Job: gang}})
	openbug.Expect(t, "one command changes every node of a gang", len(changes.Nodes) >= nodes, "it changes %d", len(changes.Nodes))
}

func TestANewDefaultQuotaReachesTheUsersOverSeveralTurns(t *testing.T) {
	const users = 10_000
	r := newRig(t, 1, 8, 1)
	for i := range users {
		r.submit(fmt.Sprint(i), 0, 8, 0)
	}
	before := r.queue.visits
	r.setQuota("", 16)
	visits := r.queue.visits - before
	openbug.Expect(t, "one turn goes through all the users", visits >= users, "it makes %d visits", visits)
}
