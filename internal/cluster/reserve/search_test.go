package reserve

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// uncapped adds up, for each cap, what the accelerators that have no ceiling need. It goes only by what nodes run and are told.
func uncapped(s *state.State) state.Load {
	load := state.Load{}
	for node := range s.Nodes(0) {
		for _, task := range node.Assignment.Tasks {
			slots := task.Slots
			if job := s.Job(task.Job); job.Adopted() {
				slots &= node.InUse(job.Gang)
			}
			if task.Ceiling != 0 {
				slots &^= task.Unadmitted
			}
			for _, limit := range s.CapsOver(node) {
				load[limit] += site.Watts(slots.Count()) * s.LeastWatts(&node.Hardware)
			}
		}
	}
	return load
}

// peaks has the most that each gang has had admitted under each cap, within its reservation.
type peaks map[string]state.Load

func (p peaks) follow(s *state.State) {
	maps.DeleteFunc(p, func(gang string, _ state.Load) bool { return s.Reservation(gang) == nil })
	for held := range s.Reservations("") {
		most, admitted := s.LoadOf(held.Shares), s.LoadOf(s.Admitted(held.Gang))
		for limit := range most {
			most[limit] = min(most[limit], max(p[held.Gang][limit], admitted[limit]))
		}
		p[held.Gang] = most
	}
}

// vacated returns what a gang has had admitted under a cap, has no more, and still has reserved there.
func (p peaks) vacated(s *state.State, gang string, limit state.Cap) site.Watts {
	return min(less(p[gang], s.LoadOf(s.Admitted(gang)))[limit], s.Reserved(gang)[limit])
}

// replaced returns what a command has admitted on watts that the same gang had vacated.
func (p peaks) replaced(before, after *state.State) state.Load {
	load := state.Load{}
	for gang := range p {
		for limit, watts := range less(after.LoadOf(after.Admitted(gang)), before.LoadOf(before.Admitted(gang))) {
			if watts <= p.vacated(before, gang, limit) {
				load[limit] += watts
			}
		}
	}
	return load
}

// The invariant: whatever a scheduler starts, and however late a plan is applied, no command
// raises what is admitted or reserved under a cap to more than that cap can power, unless a gang replaces its own.
// For every other admission, the watts that a gang has vacated count as admitted still.
func TestSearchForAnAdmissionOverBudget(t *testing.T) {
	waited, held := 0, 0
	for seed := range uint64(400) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w, h := search(t, rand.New(rand.NewPCG(seed, 1)), seed >= 150 && seed < 350, seed >= 300)
			waited, held = waited+w, held+h
		})
	}
	if waited < 1000 || held < 1000 {
		t.Errorf("the search met only %d waiting jobs and %d reservations", waited, held)
	}
}

func search(t *testing.T, random *rand.Rand, wired, cut bool) (waited, held int) {
	pools := []Pool{first, first, second, second, shadow}
	limits := []state.Cap{whole, 0, 1}
	r := newRig(t, pools...)
	start := r.own()
	checked := slices.Clone(limits)
	if wired {
		r.wire(site.Watts(random.IntN(16)), site.Watts(random.IntN(16)))
		checked = slices.Concat(checked, r.CapsOver(r.Node(1)), r.CapsOver(r.Node(3)))
	}
	had := peaks{}
	r.applied = func(before *state.State, c *state.Command) {
		was, is, replaced := uncapped(before), uncapped(r.State), had.replaced(before, r.State)
		had.follow(r.State)
		for _, limit := range checked {
			tally, rose, counted := r.Under(limit), is[limit]-replaced[limit] > was[limit], is[limit]
			for gang := range had {
				counted += had.vacated(r.State, gang, limit)
			}
			if room := r.HeadroomUnder(limit) + tally.Least; rose && counted > room {
				t.Fatalf("cap %d powers %v, and has gone from %v to %v admitted by %+v", limit, room, was[limit], counted, c)
			}
			onlyReserves := c.Admission != nil && len(c.Admission.Admits)+len(c.Admission.Disowns) == 0
			if (onlyReserves || c.Starts != nil) && tally.Least > before.Under(limit).Least && r.HeadroomUnder(limit) < 0 {
				t.Fatalf("cap %d is overdrawn by %+v", limit, c)
			}
		}
	}
	if cut {
		r.cutAmongPassed(site.Watts(10 + random.IntN(10)))
	}
	var late *state.Admission
	for range 200 {
		name, id := fmt.Sprint(random.IntN(6)), site.NodeID(1+random.IntN(len(pools)))
		switch random.IntN(12) {
		case 0:
			r.powers(limits[random.IntN(len(limits))], site.Watts(random.IntN(30)))
		case 1, 2, 3, 4:
			slots := site.Slots(random.IntN(256) * random.IntN(2))
			for _, w := range r.Node(id).Work {
				if w.Gang != "s/"+name {
					slots &^= w.Slots
				}
			}
			r.run(name, id, slots)
		case 5, 6:
			claim := on(name, 1+random.IntN(8), id, site.NodeID(1+random.IntN(len(pools))))
			if random.IntN(2) == 0 {
				claim = sized(name, 1+random.IntN(16), pools[:random.IntN(len(pools)+1)]...)
			}
			others := slices.DeleteFunc(slices.Clone(r.request.Claims), func(c Claim) bool { return c.Gang == claim.Gang || random.IntN(3) == 0 })
			r.request = Request{Scheduler: "s/", Claims: append(others, claim)}
		case 7:
			r.request = Request{Scheduler: "s/", Ended: []string{"s/" + name}}
		case 8:
			r.silent[id] = random.IntN(3) == 0
		case 9:
			if late != nil {
				r.apply(state.Command{Admission: late})
			}
			r.Ask(r.now, r.request)
			late = r.Plan(r.now, r.State, r.World)
		case 10:
			r.apply(state.Command{Starts: []state.Start{start}})
		}
		if random.IntN(2) == 0 {
			r.settle()
		}
		for range r.Waiting() {
			waited++
		}
		held += len(slices.Collect(r.Reservations("")))
	}
	r.checkSnapshot(checked)

	// Once the faults are over and there are watts for all, nothing waits.
	clear(r.silent)
	if wired {
		r.wire(1000, 1000)
	}
	for _, limit := range limits {
		r.powers(limit, 1000)
	}
	r.request = Request{Scheduler: "s/"}
	r.settle()
	for job := range r.Waiting() {
		t.Errorf("job %d still waits", job.ID)
	}
	return waited, held
}

// cutAmongPassed passes six gangs, and cuts the site's cap when only three have begun.
func (r *rig) cutAmongPassed(accelerators site.Watts) {
	for i := range 6 {
		r.request.Claims = append(r.request.Claims, sized(fmt.Sprint(i), 5))
	}
	r.settle()
	r.claim()
	for i := range 3 {
		r.run(fmt.Sprint(i), site.NodeID(1+i), 0x1f)
	}
	r.powers(whole, accelerators)
}

func (r *rig) checkSnapshot(checked []state.Cap) {
	snapshot := r.Encode()
	restored, err := state.Decode(snapshot)
	if err != nil || restored.Total() != r.Total() || !slices.Equal(restored.Feeders(), r.Feeders()) || !bytes.Equal(restored.Encode(), snapshot) {
		r.Fatalf("a snapshot gives another state (%v)", err)
	}
	for _, limit := range checked {
		if *restored.Under(limit) != *r.Under(limit) {
			r.Fatalf("cap %d has %+v, and %+v in a snapshot", limit, r.Under(limit), restored.Under(limit))
		}
	}
}
