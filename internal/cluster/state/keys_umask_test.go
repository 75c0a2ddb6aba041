package state

import (
	"testing"

	"splay/internal/base/site"
)

func TestATrimmedJobsKeyIsRepeatedWithAnotherUmask(t *testing.T) {
	repeatWithUmask(t, map[string]string{site.PathVariable: "/opt"})
	repeatWithUmask(t, map[string]string{site.PathVariable: "/opt", site.UmaskVariable: "027"})
	repeatWithUmask(t, map[string]string{site.PathVariable: "/opt", site.UmaskVariable: "002"})
}

func repeatWithUmask(t *testing.T, first map[string]string) {
	t.Helper()
	s := New(DefaultLeast)
	s.Apply(&Command{Enrol: &NodeSpec{Name: "a", Hardware: site.Hardware{Accelerators: 8, Peak: 700, Floor: 200}}})
	submit := func(command string, env map[string]string) *Submit {
		return &Submit{Key: "nightly", Spec: Spec{User: "ada", Accelerators: 1, Command: []string{command}, Env: env}}
	}
	if result, _ := s.Apply(&Command{Submit: submit("true", first)}); result.Refusal != nil {
		t.Fatal(result.Refusal)
	}
	s.trim(1, 0)
	env := map[string]string{site.PathVariable: "/opt", site.UmaskVariable: "077"}
	for command, want := range map[string]site.JobID{"true": 1, "false": 0} {
		if got := s.SubmittedButForPath(submit(command, env)); got != want {
			t.Errorf("%s repeats job %d", command, got)
		}
	}
}
