//go:build nvml

package guardd

import (
	"context"
	"errors"
	"os"
	"syscall"
	"testing"
	"time"

	"splay/internal/daemon/nvml/nvmltest"
)

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("never true: %s", what)
		}
	}
}

// The test is the filler's guard.
func TestTheFillerIsOnACardOnlyWhileItBurnsAndStaysAwayOnceKilled(t *testing.T) {
	cards, filler := nvmltest.Install(t).Cards, newFillerProcess(8)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	go filler.keep(ctx)
	cards[7].NoCUDA.Store(1)
	if err := errors.Join(filler.fill(0, 400), filler.fill(1, 400)); err != nil {
		t.Fatal(err)
	}
	eventually(t, "two cards burn", func() bool { return min(cards[0].Launches.Load(), cards[1].Launches.Load()) > 0 })
	eventually(t, "a kernel that does not load is an error", func() bool { return filler.fill(7, 400) != nil })
	pid := int(cards[0].Context.Load())
	if pid == os.Getpid() || cards[2].Context.Load() != 0 {
		t.Fatalf("process %d burns, and %d is on a card that does not", pid, cards[2].Context.Load())
	}

	_ = filler.fill(1, 0)
	eventually(t, "it leaves the card that has no least draw", func() bool { return cards[1].Context.Load() == 0 })

	if err := syscall.Kill(pid, syscall.SIGKILL); err != nil {
		t.Fatal(err)
	}
	eventually(t, "a least draw fails", func() bool { return errors.Is(filler.fill(0, 400), errNoFiller) })
	time.Sleep(restartGap + time.Second/2)
	if next := int(cards[0].Context.Load()); next != pid || filler.fill(0, 0) != nil {
		t.Errorf("process %d is on the card, where an epilog would find it", next)
	}
}
