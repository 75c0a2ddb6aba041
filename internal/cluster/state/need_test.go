package state

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"splay/internal/base/site"
)

// commandOnNeeds is randomCommand, with the commands that change what jobs need and with nodes that lend their gaps.
func commandOnNeeds(random *rand.Rand, s *State) Command {
	running := slices.Collect(s.Jobs(Running))
	switch n := random.IntN(100); {
	case n < 15 && len(running) > 0:
		job, high := running[random.IntN(len(running))], site.Watts(300+random.IntN(1200))
		return Command{Draws: []Draw{{
			Job: job.ID, Attempt: job.AttemptNumber, Limit: high * site.Watts(random.IntN(3)), High: high, Rest: 300,
			Compute: time.Second, Exchange: time.Duration(random.IntN(3)) * time.Second,
		}}}
	case n < 17:
		return Command{SetLeast: &SetLeast{Level: 0.3 + 0.7*random.Float64()}}
	case n < 22:
		order := &SetCap{Watts: s.total.Floors + site.Watts(random.IntN(8000)), Surge: []site.Surge{{}, {Ratio: 1.25, Duration: 10 * time.Second}}[random.IntN(2)]}
		if n == 17 {
			order.Feeder, order.Watts = new(site.FeederID(0)), s.feeders[0].Floors+site.Watts(1+random.IntN(6000))
		}
		return Command{SetCap: order}
	case n < 24:
		idling := hardware
		idling.NodeIdle = 4400
		return Command{Enrol: &NodeSpec{Name: fmt.Sprint("n", random.IntN(16)), Feeder: site.FeederID(random.IntN(2)), Hardware: idling}}
	}
	c := randomCommand(random, s)
	if c.Submit != nil {
		c.Submit.Spec.Preemptible = s.Count(Queued)%2 == 0
	}
	return c
}

// overBudget adds up the nodes one by one, and returns by how much they pass the site's cap with every job at the least level.
func overBudget(s *State) site.Watts {
	over, byFeeder := -s.Book().Cap, map[site.FeederID]site.Watts{}
	for node := range s.Nodes(0) {
		over += node.Reserved()
		byFeeder[node.Feeder] -= node.IdleGap()
		for _, task := range node.Assignment.Tasks {
			byFeeder[node.Feeder] += site.Watts(task.Slots.Count()) * s.TaskNeed(node, &task)
		}
	}
	for _, need := range byFeeder {
		over += max(need, 0)
	}
	return over
}

func TestNoStartPassesTheNeedsWhateverChangesThem(t *testing.T) {
	var borrowers, onGaps int
	for seed := range uint64(30) {
		random, r := rand.New(rand.NewPCG(seed, 1)), newRig(t, 8)
		for step := range 600 {
			c, starts := commandOnNeeds(random, r.State), r.Spread()
			r.try(c)
			fresh := must(Decode(r.Encode()))
			if fresh.total != r.total {
				t.Fatalf("seed %d, step %d: the sums are %+v, and %+v from a snapshot", seed, step, r.total, fresh.total)
			}
			if r.Spread() == starts {
				continue
			}
			if over := overBudget(fresh); over > 0 {
				t.Fatalf("seed %d, step %d: a start went %v over budget", seed, step, over)
			}
			if job := r.Job(c.Starts[0].Job); job.Borrows && job.Preemptible {
				borrowers++
			} else if job.Borrows || r.Headroom() < r.Claimable()[WholeSite] {
				t.Fatalf("seed %d, step %d: a job that cannot be stopped has borrowed", seed, step)
			} else if job.Preemptible && r.Headroom() < r.total.Saved {
				t.Fatalf("seed %d, step %d: a job that does not fit at the stated level is no borrower", seed, step)
			}
			if r.Headroom() < r.LentUnder(WholeSite) {
				onGaps++
			}
		}
	}
	if borrowers == 0 || onGaps == 0 {
		t.Errorf("%d jobs started on measured watts, and %d on idle nodes' gaps", borrowers, onGaps)
	}
}

func TestAReservationFollowsTheLeastLevel(t *testing.T) {
	r := newAdoptingRig(t, 2)
	r.ok(Command{Admission: &Admission{Reserves: []Reservation{{Gang: "s/a", Shares: []Share{r.ShareOn(r.Node(1), 8)}}}}})
	r.ok(Command{SetLeast: &SetLeast{Level: 0.6}})
	if got := r.Reserved("s/a")[WholeSite]; got != 8*600 || r.Total().Least != got {
		t.Errorf("it keeps %v, and the site counts %v", got, r.Total().Least)
	}
	r.refuses(Command{SetLeast: &SetLeast{Level: 50}}, Invalid, "least level")
}
