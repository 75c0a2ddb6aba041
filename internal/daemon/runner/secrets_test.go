package runner

import (
	"bytes"
	"context"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/wire"
)

func TestASecretReachesTheCommandAndNoFile(t *testing.T) {
	spec := shell(`test "$TOKEN" = hunter2-hunter2 && echo "it is $TOKEN" && printf hunter`)
	spec.SecretNames, spec.Secrets = []string{"TOKEN"}, map[string]string{"TOKEN": "hunter2-hunter2"}
	r := newRig(t, spec)
	r.expectEnd(wire.TaskDone, 0)
	r.expectOutput("it is [secret TOKEN]\nhunter")

	spec.LogFile = "own.log"
	r.next(spec)
	r.expectEnd(wire.TaskDone, 0)
	if own, _ := os.ReadFile(filepath.Join(r.scratch, "own.log")); string(own) != "it is [secret TOKEN]\nhunter" {
		t.Errorf("the job's own log is %q", own)
	}
	must(t, filepath.WalkDir(r.config.Dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			if content, _ := os.ReadFile(path); bytes.Contains(content, []byte("hunter2")) {
				t.Errorf("%s holds the secret", path)
			}
		}
		return nil
	}))

	spec.Secrets = nil
	r.next(spec)
	r.expectEnd(wire.TaskFailed, cannotStart)
	r.expectOutput("no longer has the secret TOKEN")
}

func TestMaskingDoesNotDependOnHowTheOutputIsCut(t *testing.T) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		text := func(length int) string { // of two letters, so that values overlap and begin with each other
			letters := make([]byte, length)
			for i := range letters {
				letters[i] = "ab"[random.IntN(2)]
			}
			return string(letters)
		}
		long, short, output := text(6), text(4), text(60)
		var log bytes.Buffer
		m := newMasker(&log, map[string]string{"L": long, "S": short})
		for rest := output; rest != ""; {
			cut := 1 + random.IntN(min(len(rest), 8))
			_, _ = m.Write([]byte(rest[:cut]))
			rest = rest[cut:]
		}
		m.flush()
		if want := strings.NewReplacer(long, "[secret L]", short, "[secret S]").Replace(output); log.String() != want {
			t.Fatalf("seed %d: %s became %s; want %s", seed, output, log.String(), want)
		}
	}
}

func TestASecretThatIsDeletedInThePrologDoesNotReachTheCommand(t *testing.T) {
	var fetches atomic.Int32
	spec := shell(`echo "it is $TOKEN"`)
	spec.SecretNames = []string{"TOKEN"}
	r := newRig(t, spec, func(c *Config) {
		c.Prolog = []string{"sleep", "0.6"}
		c.ScriptTimeout = time.Minute
		fetch := c.Fetch
		c.Fetch = func(ctx context.Context, job site.JobID, attempt uint32, claim uint64) (Spec, error) {
			answer, err := fetch(ctx, job, attempt, claim)
			if claim != 0 && fetches.Add(1) == 1 {
				answer.Secrets = map[string]string{"TOKEN": "hunter2"}
			}
			return answer, err
		}
	})
	r.expectEnd(wire.TaskFailed, cannotStart)
	r.expectOutput("no longer has the secret TOKEN")
}
