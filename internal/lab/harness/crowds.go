package harness

import (
	"splay/internal/daemon/agentd"
	"splay/internal/lab/footprint"
)

// A process with leastCrowd agents runs them in crowds of up to mostCrowd, each of which is under half of a processor's work.
// Fewer agents cost less asleep, each on its own timer, than a crowd's beat would.
const leastCrowd, mostCrowd = 48, 512

// newCrowds returns those of a process with some agents, which may be none.
func newCrowds(agents int) (crowds []*agentd.Crowd, _ error) {
	for agents >= leastCrowd && len(crowds)*mostCrowd < agents {
		crowd, err := agentd.NewCrowd(warmer)
		if err != nil {
			return nil, err
		}
		crowds = append(crowds, crowd)
	}
	return crowds, nil
}

// warmer is an [agentd.Warmer]. It finds the objects' memory again from time to time, since they grow.
func warmer(objects ...any) (warm func()) {
	const firstTrace, traceEvery = 16, 1024
	var traced footprint.Footprint
	calls := 0
	return func() {
		calls++
		if calls%traceEvery == firstTrace {
			traced.Trace(objects...)
		}
		traced.Fetch()
	}
}
