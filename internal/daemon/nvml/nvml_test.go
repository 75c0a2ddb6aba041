//go:build nvml

package nvml

import (
	"encoding/binary"
	"errors"
	"math"
	"strings"
	"testing"

	"github.com/NVIDIA/go-nvml/pkg/nvml"
	"github.com/NVIDIA/go-nvml/pkg/nvml/mock"
)

// hopper is a mock card. It has no call for averaged power, so using one panics.
type hopper struct {
	lowest, limit, power uint32
	reasons              uint64
	status, fieldStatus  nvml.Return
	forgets              bool // it accepts a limit and keeps the old one
}

func (h *hopper) mock() nvml.Device {
	return &mock.Device{
		GetMinorNumberFunc:                     func() (int, nvml.Return) { return 0, h.status },
		GetMigModeFunc:                         func() (int, int, nvml.Return) { return 0, 0, nvml.ERROR_NOT_SUPPORTED },
		GetNameFunc:                            func() (string, nvml.Return) { return "NVIDIA H100 PCIe", h.status },
		GetUUIDFunc:                            func() (string, nvml.Return) { return "GPU-1", h.status },
		GetPowerManagementLimitConstraintsFunc: func() (uint32, uint32, nvml.Return) { return h.lowest, 750_000, h.status },
		GetPowerManagementDefaultLimitFunc:     func() (uint32, nvml.Return) { return 700_000, h.status },
		GetPowerManagementLimitFunc:            func() (uint32, nvml.Return) { return h.limit, h.status },
		GetCurrentClocksEventReasonsFunc:       func() (uint64, nvml.Return) { return h.reasons, h.status },
		SetPowerManagementLimitFunc: func(limit uint32) nvml.Return {
			if limit < h.lowest || limit > 750_000 {
				return nvml.ERROR_INVALID_ARGUMENT
			}
			if !h.forgets {
				h.limit = limit
			}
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

func mustOpen(t *testing.T, all ...*hopper) Node {
	t.Helper()
	node, err := open(library(all...))
	if err != nil {
		t.Fatal(err)
	}
	return node
}

func TestDiscoversHardwareAndChangesNothing(t *testing.T) {
	card := newHopper()
	found, err := Find(mustOpen(t, &hopper{status: nvml.ERROR_GPU_IS_LOST}, card))
	must(t, err)
	hw := found.Hardware
	if !errors.Is(found.Errors[0], nvml.ERROR_GPU_IS_LOST) || hw.Accelerators != 2 || hw.SensorError != 0.05 || hw.Ballast || hw.Peak != 700 || hw.Floor != 229 || card.limit != 700_000 {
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
		"accelerator 0":      library(&hopper{status: nvml.ERROR_GPU_IS_LOST}),
	} {
		node, err := open(broken)
		if err == nil {
			_, err = Find(node)
		}
		if err == nil || !strings.Contains(err.Error(), want) {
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

func TestALimitThatDoesNotReadBackIsAnError(t *testing.T) {
	card := newHopper()
	card.forgets = true
	if err := mustOpen(t, card).SetLimit(0, 300); err == nil || !strings.Contains(err.Error(), "reads back 700") {
		t.Errorf("error %v", err)
	}
}

func TestBallastIsProvenOnlyForTheCardsThatWereTried(t *testing.T) {
	dir := t.TempDir()
	proven := func(uuids ...string) Ballast {
		var s Survey
		for _, uuid := range uuids {
			s.Cards = append(s.Cards, Card{UUID: uuid})
		}
		way, err := s.ProvenBallast(dir)
		must(t, err)
		return way
	}
	if proven("a", "b") != "" {
		t.Error("proven before any trial")
	}
	must(t, (&Survey{Cards: []Card{{UUID: "a"}, {UUID: "b"}}}).RecordBallast(dir, Filler))
	if proven("a", "b") != Filler || proven("a", "") != Filler || proven("a", "c") != "" {
		t.Error("want it proven with a card lost, and not with one replaced")
	}
}

// NVML does not say which preset the fields read, so the mock has it both ways.
func TestTheLastPresetOfPowerSmoothingIsGivenBack(t *testing.T) {
	type smoothing struct {
		on, active uint32
		presets    [nvml.POWER_SMOOTHING_MAX_NUM_PROFILES][4]uint32
	}
	for _, byScope := range []bool{false, true} {
		own := smoothing{active: 1}
		for i := range uint32(len(own.presets)) {
			own.presets[i] = [4]uint32{10 + i, 200 + i, 3000 + i, 10_000 + i}
		}
		now, device := own, newHopper().mock().(*mock.Device)
		n := mustOpen(t, newHopper()).(*node)
		n.UseBallast(PowerFloor)
		n.cards[0].Store(&card{Card: Card{UUID: "GPU-1", Standard: 700}, handle: device})
		device.GetFieldValuesFunc = func(fields []nvml.FieldValue) nvml.Return {
			for i, field := range fields {
				value, preset := uint32(90), now.active
				if byScope {
					preset = field.ScopeId
				}
				switch id := field.FieldId; {
				case id == nvml.FI_PWR_SMOOTHING_ENABLED:
					value = now.on
				case id == nvml.FI_PWR_SMOOTHING_ACTIVE_PRESET_PROFILE:
					value = now.active
				case id == nvml.FI_PWR_SMOOTHING_MAX_NUM_PRESET_PROFILES:
					value = uint32(len(now.presets))
				case id >= 260 && id <= 263: // NVML_FI_PWR_SMOOTHING_PROFILE_* in nvml.h
					value = now.presets[preset][id-260]
				}
				fields[i].ValueType = uint32(nvml.VALUE_TYPE_UNSIGNED_INT)
				binary.NativeEndian.PutUint32(fields[i].Value[:], value)
			}
			return nvml.SUCCESS
		}
		device.PowerSmoothingUpdatePresetProfileParamFunc = func(p *nvml.PowerSmoothingProfile) nvml.Return {
			now.presets[p.ProfileId][p.ParamId] = uint32(p.Value)
			return nvml.SUCCESS
		}
		device.PowerSmoothingActivatePresetProfileFunc = func(p *nvml.PowerSmoothingProfile) nvml.Return { now.active = p.ProfileId; return nvml.SUCCESS }
		device.PowerSmoothingSetStateFunc = func(s *nvml.PowerSmoothingState) nvml.Return { now.on = s.State; return nvml.SUCCESS }

		dir := t.TempDir()
		for range 2 { // the second agent finds splay's values
			before := now
			if must(t, OpenOwnLimits(dir, true).KeepPresets(n)); now != before {
				t.Errorf("a look changed %v to %v", before, now)
			}
			must(t, n.SetLeast(0, 350))
		}
		for range 2 { // the second time, there is nothing to give back
			_, err := Restore(n, OpenOwnLimits(dir, true))
			if must(t, err); now != own {
				t.Errorf("it has %v, and had %v", now, own)
			}
			own.presets[profile][0]++
			now = own
		}
	}
}

func TestADriverThatGivesNoMinorNumberIsKnownForOne(t *testing.T) {
	device := newHopper().mock().(*mock.Device)
	device.GetMinorNumberFunc = func() (int, nvml.Return) { return 0, nvml.ERROR_NOT_SUPPORTED }
	c := card{handle: device}
	if err := c.describe(3); err != nil || c.Minor != 3 || !c.MinorIsGuess {
		t.Errorf("the card is %+v, with the error %v", c.Card, err)
	}
}
