//go:build nvml

package guardd

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"splay/internal/base/site"
	"splay/internal/daemon/child"
	"splay/internal/daemon/nvml/nvmltest"
)

func TestMain(m *testing.M) {
	if slices.Equal(os.Args[1:], []string{"backstop"}) {
		fmt.Println("the backstop has ended:", BackstopMain())
		return
	}
	if slices.Equal(os.Args[1:], []string{"filler"}) {
		fmt.Println("the filler has ended:", FillerMain())
		return
	}
	m.Run()
}

// The test is the backstop's parent, and goes away without answering it.
func TestABackstopThatIsNeverAnsweredActsOnlyForTheHolderOfTheLock(t *testing.T) {
	for holds, wantMW := range map[bool]uint32{true: 200_000, false: 700_000} {
		t.Run(fmt.Sprint("holds=", holds), func(t *testing.T) {
			cards, dir := nvmltest.Install(t).Cards, t.TempDir()
			if holds {
				lock, err := Lock(dir)
				if err != nil {
					t.Fatal(err)
				}
				defer lock.Close()
			}
			process, err := child.Start(child.Options{Args: []string{"backstop"}, Output: os.Stderr})
			if err != nil {
				t.Fatal(err)
			}
			link := child.NewLink(process.Conn, backlog)
			link.Send(&backstopConfig{Dir: dir, Limits: slices.Repeat([]site.Watts{200}, len(cards))})
			if err := link.Receive(new(backstopReady)); err != nil {
				t.Fatal(err)
			}
			_ = process.Conn.Close()
			<-process.Done()
			for i := range cards {
				if got := cards[i].LimitMW.Load(); got != wantMW {
					t.Errorf("card %d has a limit of %d mW; want %d", i, got, wantMW)
				}
			}
		})
	}
}
