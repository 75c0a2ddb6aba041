package agentd

import (
	"testing"

	"splay/internal/base/device"
	"splay/internal/base/site"
	"splay/internal/daemon/nvml"
	"splay/test/openbug"
)

// atWork is one card that runs a job. With none it would still draw 405 W.
type atWork struct{ nvml.Node }

func (atWork) Count() int                    { return 1 }
func (atWork) Limit(int) (site.Watts, error) { return 2300, nil }
func (atWork) Processes(int) ([]int, error)  { return []int{1}, nil }
func (atWork) Read(int) device.Reading       { return device.Reading{Watts: 2000} }

func TestANodeThatIsBusyAtItsFirstStartHasAFloorOverItsIdleDraw(t *testing.T) {
	found := &nvml.Survey{Hardware: site.Hardware{Accelerators: 1, Floor: 229, Peak: 2300}, Errors: make([]error, 1)}
	err := (&machine{record: &record{}}).measureIdle(&Config{DataDir: t.TempDir()}, atWork{}, found)
	openbug.Expect(t, "a busy node enrols with the default floor", err == nil && found.Hardware.Floor < 405, "it starts with a floor of %v", found.Hardware.Floor)
}
