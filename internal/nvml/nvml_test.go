//go:build nvml

package nvml

import (
	"encoding/binary"
	"errors"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/NVIDIA/go-nvml/pkg/nvml"
	"github.com/NVIDIA/go-nvml/pkg/nvml/mock"

	"splay/internal/guard"
	"splay/internal/mono"
	"splay/internal/site"
)

// hopper is a mock card. It has no call for averaged power, so using one panics.
type hopper struct {
	lowest, limit, power uint32
	reasons              uint64
	status, fieldStatus  nvml.Return
}

func (h *hopper) mock() nvml.Device {
	return &mock.Device{
		GetUUIDFunc:                            func() (string, nvml.Return) { return "GPU-1", h.status },
		GetPowerManagementLimitConstraintsFunc: func() (uint32, uint32, nvml.Return) { return h.lowest, 750_000, h.status },
		GetPowerManagementDefaultLimitFunc:     func() (uint32, nvml.Return) { return 700_000, h.status },
		GetPowerManagementLimitFunc:            func() (uint32, nvml.Return) { return h.limit, h.status },
		GetCurrentClocksEventReasonsFunc:       func() (uint64, nvml.Return) { return h.reasons, h.status },
		SetPowerManagementLimitFunc: func(limit uint32) nvml.Return {
			if limit < h.lowest || limit > 750_000 {
				return nvml.ERROR_INVALID_ARGUMENT
			}
			h.limit = limit
			return h.status
		},
		GetFieldValuesFunc: func(fields []nvml.FieldValue) nvml.Return {
			if fields[0].FieldId != 186 { // NVML_FI_DEV_POWER_INSTANT in nvml.h
				return nvml.ERROR_INVALID_ARGUMENT
			}
			fields[0].NvmlReturn, fields[0].ValueType = uint32(h.fieldStatus), uint32(nvml.VALUE_TYPE_UNSIGNED_INT)
			binary.NativeEndian.PutUint32(fields[0].Value[:], h.power)
			return h.status
		},
	}
}

func newHopper() *hopper { return &hopper{lowest: 200_000, limit: 700_000} }

func library(all ...*hopper) *mock.Interface {
	return &mock.Interface{
		InitFunc: func() nvml.Return { return nvml.SUCCESS },
		ExtensionsFunc: func() nvml.ExtendedInterface {
			return &mock.ExtendedInterface{LookupSymbolFunc: func(string) error { return nil }}
		},
		DeviceGetCountFunc:         func() (int, nvml.Return) { return len(all), nvml.SUCCESS },
		DeviceGetHandleByIndexFunc: func(i int) (nvml.Device, nvml.Return) { return all[i].mock(), nvml.SUCCESS },
	}
}

func mustOpen(t *testing.T, all ...*hopper) *Node {
	t.Helper()
	node, err := open(library(all...))
	if err != nil {
		t.Fatal(err)
	}
	return node
}

func TestDiscoversHardwareAndChangesNothing(t *testing.T) {
	card := newHopper()
	hw := mustOpen(t, card, newHopper()).Hardware
	if hw.Accelerators != 2 || hw.Peak != 700 || hw.Floor != 229 || card.limit != 700_000 {
		t.Fatalf("hardware %+v, limit %d", hw, card.limit)
	}
	if hw.NodeFloor() < 2*240 {
		t.Fatalf("a floor of %v does not cover cards that draw 20%% over their lowest limit", hw.NodeFloor())
	}
}

func TestSaysWhyItCannotOpen(t *testing.T) {
	absent := library()
	absent.InitFunc = func() nvml.Return { return nvml.ERROR_LIBRARY_NOT_FOUND }
	for want, broken := range map[string]*mock.Interface{
		"driver installed":   absent,
		"has 0 accelerators": library(),
		"must be alike":      library(newHopper(), &hopper{lowest: 100_000}),
		"accelerator 1":      library(newHopper(), &hopper{status: nvml.ERROR_GPU_IS_LOST}),
	} {
		if _, err := open(broken); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("error %v; want %q in it", err, want)
		}
	}
}

func TestReadsInstantPowerAndTheCapAlone(t *testing.T) {
	card := newHopper()
	node := mustOpen(t, card)
	card.power, card.reasons = 512_250, 0x4 // nvmlClocksEventReasonSwPowerCap in nvml.h
	if got := node.Read(0); got.Watts != 512.25 || !got.Limited {
		t.Errorf("read %+v", got)
	}
	card.reasons = nvml.ClocksEventReasonSwThermalSlowdown | nvml.ClocksEventReasonGpuIdle
	if node.Read(0).Limited {
		t.Error("heat was taken for the power limit")
	}
}

func TestAFailedReadIsNoNumber(t *testing.T) {
	card := newHopper()
	node := mustOpen(t, card)
	for _, broken := range []hopper{
		{power: math.MaxUint32},
		{power: 1, fieldStatus: nvml.ERROR_NOT_SUPPORTED},
		{power: 1, status: nvml.ERROR_GPU_IS_LOST},
	} {
		if *card = broken; !math.IsNaN(node.Read(0).Watts) {
			t.Errorf("%+v read as %v", broken, node.Read(0))
		}
	}
	if _, err := node.Limit(0); !errors.Is(err, nvml.ERROR_GPU_IS_LOST) {
		t.Errorf("the limit of a lost card: %v", err)
	}
	if err := node.SetLimit(0, 300); !errors.Is(err, nvml.ERROR_GPU_IS_LOST) {
		t.Errorf("limiting a lost card: %v", err)
	}
}

type unheard struct{ *Node }

func (u unheard) Start(call guard.Call) (guard.Result, bool) { return call.On(u), true }

func (unheard) Status(guard.Status) {}

func TestAGuardFloorsRaisesAndUndoesAReload(t *testing.T) {
	card := newHopper()
	node := mustOpen(t, card)
	now := mono.Time(1)
	g := guard.New(now, node.Hardware, unheard{node})
	expect := func(limit uint32) {
		t.Helper()
		for now = now.Add(time.Second); g.Next() <= now; {
			g.Tick(g.Next())
		}
		if card.limit != limit {
			t.Fatalf("the limit is %d mW; want %d", card.limit, limit)
		}
	}
	expect(229_000)
	g.Order(now, &guard.Order{Seq: 1, Limits: []site.Watts{500}, Budget: 500, Expiry: now.Add(2500 * time.Millisecond)})
	expect(500_000)
	card.limit = 700_000
	expect(500_000)
	expect(229_000)
}
