package controllerd

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

func TestTheSteadyTimeOutlivesAProcessButNotABoot(t *testing.T) {
	const noted, steady = mono.Time(time.Hour), site.Time(1000 * time.Hour)
	dir := t.TempDir()
	if err := noteSteady(dir, noted, steady); err != nil {
		t.Fatal(err)
	}
	if got := recallSteady(dir, noted.Add(time.Minute)); got != steady.Add(time.Minute) {
		t.Errorf("a minute later it is %v later", got.Sub(steady))
	}
	if got := recallSteady(dir, noted.Add(-time.Minute)); got != 0 {
		t.Errorf("a boot clock that has gone back gives %v", got)
	}
	for _, other := range []string{`{"boot_id": "another", "boot_clock_ns": 1, "steady_time_ns": 2}`, `{"boot_id`} {
		if err := os.WriteFile(filepath.Join(dir, steadyFile), []byte(other), 0o600); err != nil {
			t.Fatal(err)
		}
		if got := recallSteady(dir, noted); got != 0 {
			t.Errorf("%s gives %v", other, got)
		}
	}
}
