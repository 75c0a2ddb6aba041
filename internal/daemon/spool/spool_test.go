package spool

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
)

func TestAStalledReaderHoldsUpNobodyAndLearnsWhatItMissed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, pipe := io.Pipe()
		w := New(pipe)
		fmt.Fprintln(w, "first")
		synctest.Wait()
		const room, more = 1024, 7
		line := strings.Repeat("x", capacity/room-1) + "\n"
		for range room + more {
			fmt.Fprint(w, line)
		}
		w.Flush()

		go func() {
			w.Flush()
			fmt.Fprintln(w, "last")
			w.Flush()
			_ = pipe.Close()
		}()
		got, _ := io.ReadAll(reader)
		if rest, ok := strings.CutPrefix(string(got), "first\n"+strings.Repeat(line, room)); !ok || !strings.HasSuffix(rest, " 7 lines were dropped here\nlast\n") {
			t.Errorf("the log ends with %q", got[max(len(got)-100, 0):])
		}
	})
}
