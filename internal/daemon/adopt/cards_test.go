package adopt

import (
	"errors"
	"fmt"
	"os/exec"
	"sync/atomic"
	"testing"
	"time"
)

func TestAnAcceleratorThatFailsOrHangsKeepsOnlyProcessesThatLive(t *testing.T) {
	for _, hangs := range []bool{false, true} {
		lives, asked := launch(t)[0], atomic.Int32{}
		shell := exec.CommandContext(t.Context(), "sh", "-c", "exec 3<&0; cat <&3 & echo $!; wait")
		input, _ := shell.StdinPipe()
		output, _ := shell.StdoutPipe()
		var ends int
		if err := shell.Start(); err != nil {
			t.Fatal(err)
		}
		if _, err := fmt.Fscan(output, &ends); err != nil {
			t.Fatal(err)
		}
		var answered [2]atomic.Bool
		cards := WatchCards(t.Context(), 1, 2, "", func(i int) ([]int, error) {
			if !answered[i].Swap(true) {
				return [][]int{{lives}, {ends}}[i], nil
			}
			if asked.Add(1); hangs {
				<-t.Context().Done()
			}
			return nil, errors.New("the accelerator is lost")
		})
		await := func(what string, done func() bool) {
			for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(10 * time.Millisecond) {
				if time.Now().After(deadline) {
					t.Fatalf("no %s: the work is %+v", what, cards.AddTo(nil))
				}
			}
		}
		await("two jobs", func() bool { return asked.Load() >= 2 && len(cards.AddTo(nil)) == 2 })
		_, _ = input.Close(), shell.Wait()
		await("end of one", func() bool { work := cards.AddTo(nil); return len(work) == 1 && work[0].Slots == 1 })
	}
}
