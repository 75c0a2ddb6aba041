package translate

import (
	"errors"
	"fmt"
	"math"
	"time"

	pb "splay/api/splayv1"
	"splay/internal/cluster/state"
	"splay/internal/power/battery"
	"splay/internal/power/registers"
)

// StoreMessage describes a wiring's store. It returns nil for none.
func StoreMessage(w *state.Wiring) *pb.Store {
	d := w.Store
	if d == nil {
		return nil
	}
	m := &pb.Store{
		Units: uint32(d.Units), PowerW: float64(d.Power), EnergyJ: d.Joules, Efficiency: d.Efficiency, LagS: d.Lag.Seconds(),
		StopsAtOnce: d.StopsAtOnce, ChargeError: d.ChargeError, ReadOnly: d.ReadOnly,
		Address: w.StoreLink.Address, UnitId: uint32(w.StoreLink.Unit),
	}
	for _, r := range w.StoreLink.Map {
		m.Registers = append(m.Registers, &pb.StoreRegister{
			Point: string(r.Point), Address: uint32(r.Address), Type: string(r.Type), Scale: r.Scale, Input: r.Input, LowWordFirst: r.LowWordFirst,
		})
	}
	return m
}

// CheckStore refuses what [Wiring] could not carry over for [state.Wiring.Check] to judge.
func CheckStore(m *pb.Store) error {
	switch {
	case m == nil:
		return nil
	case m.GetAddress() == "":
		return errors.New("address: is missing")
	case m.GetUnitId() > math.MaxUint8:
		return fmt.Errorf("unit_id: %d is over %d", m.GetUnitId(), math.MaxUint8)
	case math.IsNaN(m.GetLagS()):
		return errors.New("lag_s: is not a number")
	}
	for _, r := range m.GetRegisters() {
		if r.GetAddress() > math.MaxUint16 {
			return fmt.Errorf("registers: %.40q: address: %d is over %d", r.GetPoint(), r.GetAddress(), math.MaxUint16)
		}
	}
	return nil
}

// store is the inverse of [StoreMessage], for a message that has passed [CheckStore].
func store(m *pb.Store) (*battery.Description, registers.Link) {
	if m == nil {
		return nil, registers.Link{}
	}
	link := registers.Link{Address: m.GetAddress(), Unit: uint8(m.GetUnitId())}
	for _, r := range m.GetRegisters() {
		link.Map = append(link.Map, registers.Register{
			Point: registers.Point(r.GetPoint()), Address: uint16(r.GetAddress()), Type: registers.Type(r.GetType()), Scale: r.GetScale(),
			Input: r.GetInput(), LowWordFirst: r.GetLowWordFirst(),
		})
	}
	return &battery.Description{
		Units: int(m.GetUnits()), Power: wholeWatts(m.GetPowerW()), Joules: m.GetEnergyJ(), Efficiency: m.GetEfficiency(),
		Lag: pb.Duration(m.GetLagS()).Round(time.Microsecond), StopsAtOnce: m.GetStopsAtOnce(), ChargeError: m.GetChargeError(), ReadOnly: m.GetReadOnly(),
	}, link
}
