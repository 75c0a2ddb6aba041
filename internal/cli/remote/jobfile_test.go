package remote

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAJobFilesVariablesArriveAsWrittenOrAreRefused(t *testing.T) {
	for text, want := range map[string]string{
		"env: {NULL: a, ~: b, true: 010, E: }":                      `map["E":"" "NULL":"a" "true":"010" "~":"b"]`,
		"labels: &l {null: a}\nenv: {<<: *l, B: 'null'}":            `map["B":"null" "null":"a"]`,
		"{\"env\": {\"A\": \"a\u0085b \u2028 c \u2029 \ufeff d\"}}": `map["A":"a\u0085b \u2028 c \u2029 \ufeff d"]`,
		"gpus: 1\nenv: {A: 'a\u0085b'}":                             `line 2: YAML takes the character U+0085 for the end of a line; write it as \u0085, in double quotes`,
		"env:\n  A: NULL":                                           "the value of A is NULL, which is not text; put it in quotes",
		"env:\n  A: [1]":                                            "line 2: env.A: want text, not a list",
	} {
		job, err := readJobFile("-", strings.NewReader(text))
		got := fmt.Sprintf("%q", job.Env)
		if err != nil {
			got = err.Error()
		}
		if !strings.HasSuffix(got, want) {
			t.Errorf("%q: got %s, want %s", text, got, want)
		}
	}
}

func TestAJobsDirectoryIsTheOneThatTheKernelWouldFind(t *testing.T) {
	root, err := filepath.EvalSymlinks(t.TempDir())
	for _, dir := range []string{"scratch/project/sub", "scratch/jobs", "home/jobs"} {
		err = errors.Join(err, os.MkdirAll(filepath.Join(root, dir), 0o700))
	}
	if err = errors.Join(err, os.Symlink(root+"/scratch/project", root+"/home/project")); err != nil {
		t.Fatal(err)
	}
	t.Chdir(root + "/home/project")
	for _, c := range []struct{ file, dir, want string }{
		{"../jobs/a.yaml", ".", "/scratch/jobs"},
		{"a.yaml", "../jobs/new", "/scratch/jobs/new"},
		{"a.yaml", root + "/home/project/..", "/scratch"},
		{"sub/a.yaml", "..", "/home/project"},
		{"a.yaml", "./sub/", "/home/project/sub"},
		{"a.yaml", "elsewhere/../x", "/home/project/elsewhere/../x"},
	} {
		if err := os.WriteFile(c.file, []byte("gpus: 1\ncommand: pwd\ndir: "+c.dir), 0o600); err != nil {
			t.Fatal(err)
		}
		job, _ := readJobFile(c.file, nil)
		if spec, err := job.spec(); err != nil || spec.GetDir() != root+c.want {
			t.Errorf("%s in %s is %s (%v), want %s", c.dir, c.file, spec.GetDir(), err, root+c.want)
		}
	}
}

func TestAJobFilesLogHasItsVariablesReplaced(t *testing.T) {
	t.Setenv("SCRATCH", "/scratch/ada")
	t.Setenv("RUN", "")
	if job, err := readJobFile("-", strings.NewReader("log: $SCRATCH/%j.out")); err != nil || job.Log != "/scratch/ada/%j.out" {
		t.Errorf("the log is %q: %v", job.Log, err)
	}
	if _, err := readJobFile("-", strings.NewReader("log: $RUN/out")); err == nil || !strings.Contains(err.Error(), "log: $RUN is not set") {
		t.Errorf("a variable that is not set gives %v", err)
	}
}
