package remote

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestTheNewestOfTheNamedJobsAreCancelledFirst(t *testing.T) {
	var cancelled, reported []idRange
	named := []idRange{{1, 1}, {5, 9}, {2, 2}, {1, 1}, {7, 12}}
	err := cancelNewestFirst(t.Context(), named, func(r idRange) (func() error, error) {
		cancelled = append(cancelled, r)
		return func() error { reported = append(reported, r); return nil }, nil
	})
	if want := []idRange{{7, 12}, {5, 9}, {2, 2}, {1, 1}}; err != nil || !slices.Equal(cancelled, want) || !slices.Equal(reported, named) {
		t.Errorf("it cancels %v and reports %v, with the error %v", cancelled, reported, err)
	}
}

func TestAJobFileWithAnEmptyFieldIsRefused(t *testing.T) {
	for _, field := range []string{"after", "time", "project", "begin", "hold", "nodelist"} {
		for _, nothing := range []string{"", " ~", " null"} {
			_, err := readJobFile("-", strings.NewReader("gpus: 1\n"+field+":"+nothing+"\n"))
			if err == nil || !strings.Contains(err.Error(), field+": has no value") {
				t.Errorf("%s:%s gives %v", field, nothing, err)
			}
		}
	}
}

func TestATildeInAJobFilesDirIsTheSubmittersHome(t *testing.T) {
	t.Setenv("HOME", "/home/ada")
	path := filepath.Join(t.TempDir(), "job.yaml")
	for dir, want := range map[string]string{"~/work": "/home/ada/work", "'~'": "/home/ada", "./~/work": filepath.Dir(path) + "/~/work"} {
		if err := os.WriteFile(path, []byte("gpus: 1\ncommand: [train]\ndir: "+dir), 0o600); err != nil {
			t.Fatal(err)
		}
		job, err := readJobFile(path, nil)
		if err != nil {
			t.Fatal(err)
		}
		if spec, err := job.spec(); spec.GetDir() != want {
			t.Errorf("%s gives %q, %v", dir, spec.GetDir(), err)
		}
	}
}

func TestVariablesInAJobFilesDirAreTheSubmitters(t *testing.T) {
	t.Setenv("HOME", "/home/ada")
	t.Setenv("RUN", "")
	job, err := readJobFile("-", strings.NewReader("dir: ${HOME}/x"))
	if err != nil || job.Dir != "/home/ada/x" {
		t.Errorf("got %q, %v", job.Dir, err)
	}
	_, err = readJobFile("-", strings.NewReader("dir: $HOME/$RUN"))
	if err == nil || !strings.Contains(err.Error(), "dir: $RUN is not set") {
		t.Errorf("got %v", err)
	}
}

func TestAJobFileMayQuoteItsNumbers(t *testing.T) {
	const text = `{"gpus": "010", "cpus": "2.5", "priority": "-1", "hold": "true", "name": "007", "command": ["a", "01"], "env": {"N": "02"}}`
	job, err := readJobFile("-", strings.NewReader(text))
	if err != nil {
		t.Fatal(err)
	}
	if *job.GPUs != 10 || job.CPUs != 2.5 || job.Priority != -1 || !job.Hold || job.Name != "007" || job.Command[1] != "01" || job.Env["N"] != "02" {
		t.Errorf("got %+v", job)
	}
	for _, wrong := range []string{`gpus: "2.5"`, `gpus: "-1"`, `gpus: "true"`, `gpus: "two"`} {
		if _, err := readJobFile("-", strings.NewReader(wrong)); err == nil || !strings.Contains(err.Error(), "gpus: want a whole number") {
			t.Errorf("%s gives %v", wrong, err)
		}
	}
}
