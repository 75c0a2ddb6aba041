package remote

import (
	"os"
	"path/filepath"
	"testing"

	"splay/internal/base/site"
)

func TestAProgramsDirectoryDoesNotHideTheShellsPython(t *testing.T) {
	venv, conda := t.TempDir(), t.TempDir()
	for _, program := range []string{filepath.Join(venv, "python3"), filepath.Join(conda, "python3"), filepath.Join(conda, "make")} {
		if err := os.WriteFile(program, nil, 0o700); err != nil {
			t.Fatal(err)
		}
	}
	t.Setenv("PATH", venv+":"+conda+"/")
	job := jobFile{Command: command{"make"}}
	job.passPath()
	if got := job.Env[site.PathVariable]; got != venv+":"+conda {
		t.Errorf("the job looks in %s", got)
	}
}
