package faults

import (
	"fmt"
	"slices"
	"testing"

	"splay/internal/cluster/state"
	"splay/internal/lab/scenario"
)

// The named limits hold while nodes' ceilings are raised for protected jobs, and lowered again. The sites are sealed, so nobody lends a slice.
func TestRaisedSearch(t *testing.T) {
	mustHappen := []string{
		"lapses", "limits lowered", "wirings changed", "sources lost", "looks at a holdout",
		"looks at a raise in use", "looks at a raise that falls", "looks at a raise that waits",
	}
	searchSome(t, (*seeds+3)/4, mustHappen, raised)
}

func raised(t *trial) { t.wired, t.rated, t.sealed, t.raising = &wired{}, true, true, true }

// raiseSite gives a site protected jobs that start and end all through the storm, and a corridor that is wide enough for them to do so.
// Every job ends, since one that did not could rightly keep a protected one from its watts for ever.
func (t *trial) raiseSite() string {
	s := t.scenario
	s.Site.SwingW = pick(t, 0.5, 1, 3) * 4 * wiredNodes * peak
	s.Groups = s.Groups[:1]
	s.Groups[0].Count, s.Groups[0].WorkS = pick(t, 4, 8), &scenario.Range{Low: 5, High: 12}
	serving := s.Groups[0]
	serving.Name, serving.Protected, serving.Count, serving.Accelerators = "serving", true, pick(t, 2, 4), 2
	serving.WorkS = &scenario.Range{Low: 2, High: 8}
	s.Groups = append(s.Groups, serving)
	return fmt.Sprintf("\nwith %d steady jobs, protected ones, and a swing of %v W", s.Groups[0].Count, s.Site.SwingW)
}

func (t *trial) lookAtRaises() {
	s := t.newest.State
	for what, is := range map[string]func(state.Raise) bool{
		"that falls": func(r state.Raise) bool { return r.Highest > r.Ceiling },
		"that waits": func(r state.Raise) bool { return r.Watts > r.Ceiling },
		"in use": func(r state.Raise) bool {
			watts, _ := t.holds(int(r.Node) - 1)
			return 4*floor+watts > s.Ceiling(s.Node(r.Node).Name)
		},
	} {
		if slices.ContainsFunc(s.Division().Raises, is) {
			t.tally["looks at a raise "+what]++
		}
	}
}

// An agent restarts while a task waits for the corridor, and takes up the last agent's tasks before a server answers it.
func TestATaskThatWaitedUnderTheLastAgentStillStarts(t *testing.T) {
	trial := newTrial(1037)
	raised(trial)
	if err := trial.run(); err != nil {
		t.Fatal(err)
	}
}
