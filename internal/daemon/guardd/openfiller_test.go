//go:build nvml

package guardd

import (
	"syscall"
	"testing"
	"time"

	"splay/internal/daemon/nvml/nvmltest"
	"splay/test/openbug"
)

func TestBallastBurnsOnceAnEpilogHasKilledTheFiller(t *testing.T) {
	cards, filler := nvmltest.Install(t).Cards, newFillerProcess(8)
	go filler.keep(t.Context())
	filler.standBy(1<<0 | 1<<1)
	eventually(t, "the filler is on a card", func() bool { return cards[1].Context.Load() != 0 })
	if err := syscall.Kill(int(cards[1].Context.Load()), syscall.SIGKILL); err != nil {
		t.Fatal(err)
	}
	eventually(t, "its death is noticed", func() bool { return filler.fill(1, 1) != nil || cards[1].Launches.Load() > 0 })
	time.Sleep(time.Second)
	err := filler.fill(0, 400)
	openbug.Expect(t, "a filler that was killed stays away", err != nil, "the least draw failed: %v", err)
}
