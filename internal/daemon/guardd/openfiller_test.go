//go:build nvml

package guardd

import (
	"context"
	"testing"

	"splay/internal/daemon/nvml/nvmltest"
	"splay/test/openbug"
)

// Such a card refuses a new CUDA context.
func TestBallastBurnsOnACardWhoseJobHasFilledItsMemory(t *testing.T) {
	cards, filler := nvmltest.Install(t).Cards, newFillerProcess(8)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	go filler.keep(ctx)
	cards[0].NoCUDA.Store(1)
	var err error
	eventually(t, "the card burns or its least draw fails", func() bool {
		err = filler.fill(0, 400)
		return err != nil || cards[0].Launches.Load() > 0
	})
	openbug.Expect(t, "the filler has no room on a full card", err != nil, "the least draw failed: %v", err)
}
