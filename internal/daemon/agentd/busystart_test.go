package agentd

import (
	"testing"
	"testing/synctest"

	"splay/internal/base/device"
	"splay/internal/base/site"
	"splay/internal/daemon/nvml"
)

// atWork is one card that runs a job. No limit takes it under least.
type atWork struct {
	nvml.Node
	limit, least site.Watts
}

func (*atWork) Count() int                      { return 1 }
func (*atWork) Processes(int) ([]int, error)    { return []int{1}, nil }
func (c *atWork) Limit(int) (site.Watts, error) { return c.limit, nil }

func (c *atWork) SetLimit(_ int, limit site.Watts) error {
	c.limit = limit
	return nil
}

func (c *atWork) Read(int) device.Reading {
	return device.Reading{Watts: float64(max(min(c.limit, 2000), c.least))}
}

func TestANodeThatIsBusyAtItsFirstStartHasAFloorOverItsIdleDraw(t *testing.T) {
	for name, c := range map[string]struct{ least, floor site.Watts }{
		"it idles over its lowest limit": {405, 410},
		"it idles under that":            {70, 229},
		"it only overshoots that":        {238, 229},
		"it ignores its limit":           {2000, 229},
	} {
		synctest.Test(t, func(t *testing.T) {
			card := &atWork{limit: 2300, least: c.least}
			found := &nvml.Survey{
				Hardware: site.Hardware{Accelerators: 1, Floor: 229, Peak: 2300}, Lowest: 200,
				Cards: []nvml.Card{{Lowest: 200, Standard: 2300}}, Errors: make([]error, 1),
			}
			err := (&machine{record: &record{}}).measureIdle(&Config{DataDir: t.TempDir()}, card, found)
			if err != nil || found.Hardware.Floor != c.floor || card.limit != 2300 {
				t.Errorf("%s: it starts with a floor of %v and a limit of %v: %v", name, found.Hardware.Floor, card.limit, err)
			}
		})
	}
}

// twoAtWork is a node of two such cards.
type twoAtWork struct {
	atWork
	cards [2]atWork
}

func (*twoAtWork) Count() int                               { return 2 }
func (n *twoAtWork) Limit(i int) (site.Watts, error)        { return n.cards[i].Limit(0) }
func (n *twoAtWork) SetLimit(i int, limit site.Watts) error { return n.cards[i].SetLimit(0, limit) }
func (n *twoAtWork) Read(i int) device.Reading              { return n.cards[i].Read(0) }

func TestOneCardThatIgnoresItsLimitDoesNotSetABusyNodesFloor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := &twoAtWork{cards: [2]atWork{{limit: 2300, least: 405}, {limit: 2300, least: 70}}}
		card := nvml.Card{Lowest: 200, Standard: 2300}
		found := &nvml.Survey{
			Hardware: site.Hardware{Accelerators: 2, Floor: 229, Peak: 2300}, Lowest: 200,
			Cards: []nvml.Card{card, card}, Errors: make([]error, 2),
		}
		if err := (&machine{record: &record{}}).measureIdle(&Config{DataDir: t.TempDir()}, node, found); err != nil || found.Hardware.Floor != 229 {
			t.Errorf("it starts with a floor of %v: %v", found.Hardware.Floor, err)
		}
	})
}
