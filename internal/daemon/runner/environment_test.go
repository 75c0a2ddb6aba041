package runner

import (
	"testing"

	"splay/internal/base/site"
	"splay/internal/power/wire"
)

func environmentOf(t *testing.T, slots site.Slots, spec Spec) map[string]string {
	t.Helper()
	spec.Command = []string{"true"}
	l, err := new(Config).launch(wire.Task{Slots: slots, Nodes: 1}, spec, account{})
	must(t, err)
	return l.Env
}

func TestOnlyATaskOfOneAcceleratorLooksLikeALaunchedWorker(t *testing.T) {
	for slots, want := range map[site.Slots]string{0: "", 0b100: "0", 0b11: ""} {
		if got := environmentOf(t, slots, Spec{})["LOCAL_RANK"]; got != want {
			t.Errorf("with the accelerators %b, LOCAL_RANK is %q", slots, got)
		}
	}
	if environmentOf(t, 0b11, Spec{Env: map[string]string{"LOCAL_RANK": "0"}})["LOCAL_RANK"] != "0" {
		t.Error("a job cannot ask for LOCAL_RANK")
	}
}

func TestEachWorkerGetsItsShareOfTheTasksProcessors(t *testing.T) {
	for _, c := range []struct {
		slots         site.Slots
		milliCPUs     int64
		cpus, threads string
	}{{0b1, 0, "", ""}, {0, 4000, "4", "4"}, {0b1, 500, "0.5", "1"}, {0xff, 96_000, "96", "12"}} {
		env := environmentOf(t, c.slots, Spec{Limits: Limits{MilliCPUs: c.milliCPUs}})
		if env["SPLAY_CPUS"] != c.cpus || env["OMP_NUM_THREADS"] != c.threads {
			t.Errorf("%+v gives SPLAY_CPUS=%s and OMP_NUM_THREADS=%s", c, env["SPLAY_CPUS"], env["OMP_NUM_THREADS"])
		}
	}
}

// A submission is refused by site.PlacementVariable, so that must know every variable that a node would replace.
func TestNoVariableThatAJobMayGiveIsReplaced(t *testing.T) {
	given := map[string]string{}
	for name := range environmentOf(t, 0b1, Spec{Array: 1, Limits: Limits{MilliCPUs: 1000}}) {
		given[name] = "given"
	}
	for name, value := range environmentOf(t, 0b1, Spec{Array: 1, Limits: Limits{MilliCPUs: 1000}, Env: given}) {
		if replaced := value != "given"; replaced != site.PlacementVariable(name) {
			t.Errorf("%s is %q", name, value)
		}
	}
}
