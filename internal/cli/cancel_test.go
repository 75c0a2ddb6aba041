//go:build linux

package cli

import (
	"io"
	"strings"
	"testing"
)

// Job 5 waits for the room that job 6 has, so it must have gone by the time that job 6 is told to.
func TestTheQueuedJobsOfAllArgumentsAreCancelledFirst(t *testing.T) {
	sh, _ := shellOnSite(t)
	sh.expect("submit --gpus 16 --work 1h --hold", 0, "job 5")
	sh.expect("submit --gpus 16 --work 1h", 0, "job 6")
	sh.expect("submit --gpus 32 --work 1h --array 1-6", 0, "jobs 7-12")
	atEachReport := writerFunc(func(data []byte) (int, error) {
		sh.expect("describe -o json 5", 0, "JOB_STATE_CANCELLED")
		return len(data), nil
	})
	if code := Run(t.Context(), strings.Fields("cancel 6 5"), nil, atEachReport, io.Discard); code != 0 {
		t.Errorf("it exits with %d", code)
	}
	sh.expect("cancel --state running 7 9", 0, "no such job")
	sh.expect("cancel 11-12 7-8 8", 0, "cancelled jobs 11-12", "cancelled jobs 7-8", "job 8 is cancelled")
	sh.expect("cancel 7-12", 0, "cancelled jobs 9-10")
}

func TestAReleaseWithNoJobSaysThatItReleasesNone(t *testing.T) {
	sh, _ := shellOnSite(t)
	sh.expect("submit --gpus 1 --work 1h --hold", 0, "job 5")
	sh.expect("release", 0, "no job was named")
	sh.expect("describe 5", 0, "held")
	sh.expect("hold", exitBadInput)
}
