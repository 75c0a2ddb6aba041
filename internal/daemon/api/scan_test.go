package api

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"splay/internal/base/auth"
	"splay/internal/base/site"
	"splay/internal/cluster/genesis"
	"splay/internal/cluster/state"
	"splay/internal/daemon/cpushare"
)

func TestAFloodOfSearchesHoldsUpOnlyItsSenderAndEndsWhenThatHangsUp(t *testing.T) {
	const jobs, each = 2000, 50 * time.Microsecond // so a search takes 100 ms
	replicated, err := genesis.Build(genesis.Site{At: 1e15, Cap: 12_000, Nodes: []state.NodeSpec{
		{Name: "n1", Hardware: site.Hardware{Accelerators: 8, Peak: 2000, Floor: 600, Idle: 300}},
	}})
	if err != nil {
		t.Fatal(err)
	}
	for i := range jobs {
		replicated.Apply(&state.Command{At: 1e15, Submit: &state.Submit{Spec: state.Spec{Name: fmt.Sprint("j", i), User: "bob", Accelerators: 1}}})
	}
	synctest.Test(t, func(t *testing.T) {
		s := &service{shares: shares{reads: cpushare.New(0.5)}}
		search := func(ctx context.Context, name string) error {
			ctx = context.WithValue(ctx, callerKey{}, caller{pass: &pass{account: account{pool{auth.User, submitting}, name}}})
			_, err := s.scan(ctx, replicated, state.Query{Limit: 1, Match: func(*state.Job) bool { time.Sleep(each); return false }})
			return err
		}
		flood, hangUp := context.WithCancel(t.Context())
		ended := make(chan error)
		for range 40 {
			go func() { ended <- search(flood, "bob") }()
		}
		synctest.Wait()
		began := time.Now()
		// Ada has half of a share of half a processor.
		if err := search(t.Context(), "ada"); err != nil || (time.Since(began)-4*jobs*each).Abs() > 50*time.Millisecond {
			t.Errorf("beside 40 searches, another took %v and gave %v", time.Since(began), err)
		}
		hangUp()
		began = time.Now()
		finished := 0
		for range 40 {
			if <-ended == nil {
				finished++
			}
		}
		if finished > 1 || time.Since(began) > 100*time.Millisecond {
			t.Errorf("%d searches finished, and the rest took %v to give up", finished, time.Since(began))
		}
	})
}
