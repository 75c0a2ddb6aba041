package agentd

import "testing"

func TestARealNodeDoesWithoutOnlyTheContainmentThatItsFileNames(t *testing.T) {
	for _, c := range []struct {
		config      Config
		cgroup, cpu bool
	}{
		{Config{}, true, true},
		{Config{SameUser: true}, true, true},
		{Config{RunWithout: []string{"cgroup"}}, false, true},
		{Config{RunWithout: []string{"cpu"}}, true, false},
		{Config{Simulate: true}, false, false},
	} {
		c.config.ScriptTimeoutS = new(1)
		if got := c.config.runner(); got.NeedsCgroup != c.cgroup || got.NeedsCPU != c.cpu {
			t.Errorf("%+v needs cgroups: %v, and the cpu controller: %v", c.config, got.NeedsCgroup, got.NeedsCPU)
		}
	}
	if (&Config{RunWithout: []string{"cgroups"}}).checkRunWithout() == nil {
		t.Error("a misspelt part is taken")
	}
}
