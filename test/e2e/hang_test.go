//go:build nvml

package e2e

import (
	"testing"

	"splay/internal/daemon/nvml/nvmltest"
)

func TestAJobThatHangsOnStandInCardsIsStartedAgain(t *testing.T) {
	s := newCardSite(t)
	s.startAgent()
	s.run("swing set 1MW")
	s.run("submit --gpus 8 --stall-after 10s --retries 1 -- sh -c", `trap 'cat "$SPLAY_NOTICE"; exit 1' TERM; sleep 300 & wait`)
	s.eachCard(func(c *nvmltest.Card) { c.WantsW.Store(650) })
	s.matches("describe 1", `Energy: +([5-9]|\d\d+)\.\d Wh`) // it has worked for some seconds
	s.eachCard(func(c *nvmltest.Card) { c.WantsW.Store(70) })
	s.shows("events --job 1", "has hung: no rank has computed for")
	s.shows("logs 1 --attempt 1", `"cause":"hung"`)
	s.shows("describe 1", "between attempts in all")
	s.run("cancel 1 --now")
	s.try("wait 1")
}
