package client

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	pb "splay/api/splayv1"
	"splay/internal/base/site"
)

// submissions keeps the last job that it was sent.
type submissions struct {
	pb.SplayClient
	last *pb.JobSpec
}

func (s *submissions) Submit(_ context.Context, q *pb.SubmitRequest) (*pb.SubmitResponse, error) {
	s.last = q.GetSpec()
	return &pb.SubmitResponse{}, nil
}

func submitted(t *testing.T, spec *pb.JobSpec) *pb.JobSpec {
	t.Helper()
	cluster := &submissions{}
	if _, err := (&Client{SplayClient: cluster}).Submit(t.Context(), &pb.SubmitRequest{Spec: spec}); err != nil {
		t.Fatal(err)
	}
	return cluster.last
}

func TestAProgramsDirectoryDoesNotHideTheShellsPython(t *testing.T) {
	venv, conda := t.TempDir(), t.TempDir()
	for _, program := range []string{filepath.Join(venv, "python3"), filepath.Join(conda, "python3"), filepath.Join(conda, "make")} {
		if err := os.WriteFile(program, nil, 0o700); err != nil {
			t.Fatal(err)
		}
	}
	t.Setenv("PATH", venv+":"+conda+"/")
	spec := &pb.JobSpec{Command: []string{"make"}}
	if got := submitted(t, spec).GetEnv()[site.PathVariable]; got != venv+":"+conda {
		t.Errorf("the job looks in %s", got)
	}
	if spec.GetEnv() != nil || spec.GetDir() != "" {
		t.Errorf("the caller's own copy was changed to %v", spec)
	}
	if got := submitted(t, &pb.JobSpec{Command: []string{"only-on-nodes"}}).GetEnv()[site.PathVariable]; got != "" {
		t.Errorf("a job whose program is not here looks in %s", got)
	}
	spec.Env = map[string]string{"PATH": "/opt"}
	if got := submitted(t, spec).GetEnv()[site.PathVariable]; got != "" {
		t.Errorf("a job with a PATH of its own also looks in %s", got)
	}
}

func TestOnlyARelativeDirectoryIsTakenFromTheCallers(t *testing.T) {
	here := t.TempDir()
	t.Chdir(here)
	t.Setenv("HOME", "/home/ada")
	for dir, want := range map[string]string{"": "", ".": here, "run": here + "/run", "~/run": "/home/ada/run", "/srv": "/srv"} {
		if got := submitted(t, &pb.JobSpec{Command: []string{"true"}, Dir: dir}).GetDir(); got != want {
			t.Errorf("%q is passed as %q, want %q", dir, got, want)
		}
	}
}

func TestAnUnusualUmaskIsPassedToTheJob(t *testing.T) {
	for mask, want := range map[int]string{0o077: "077", 0o007: "007", 0o022: "", 0o002: "002", 0: "002"} {
		if got := passedUmask(mask); got != want {
			t.Errorf("%03o is passed as %q", mask, got)
		}
	}
}
