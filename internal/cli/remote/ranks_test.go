package remote

import (
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	pb "splay/api/splayv1"
)

func TestAProgressBarIsShownAmongAllRanks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var out strings.Builder
		var printing sync.Mutex
		rank := &labelled{out: &out, printing: &printing, label: "1: "}
		for _, step := range []struct {
			written string
			pause   time.Duration
			want    string
		}{
			{"beg", time.Second, ""},
			{"un\r\n\r10%", time.Second, "1: begun\r\n"},
			{"\r20%", linePatience, "1: \r1: 10%\r1: 20%\n"},
			{"\r100%\n", 0, "1: \r1: 100%\n"},
		} {
			if err := rank.show(&pb.ReadLogsResponse{Data: []byte(step.written)}); err != nil {
				t.Fatal(err)
			}
			time.Sleep(step.pause)
			printing.Lock()
			if out.String() != step.want {
				t.Errorf("after %q it printed %q, want %q", step.written, &out, step.want)
			}
			out.Reset()
			printing.Unlock()
		}
	})
}
