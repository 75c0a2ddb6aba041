package wiringfile

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"splay/internal/base/units"
	"splay/internal/power/battery"
	"splay/internal/power/registers"
)

const (
	// defaultChargeError allows for a plant's estimate of its charge, which drifts between calibrations.
	defaultChargeError = 0.05
	defaultUnitID      = 1
)

// store is the site's store of energy.
type store struct {
	Address     text                `yaml:"address"`
	UnitID      text                `yaml:"unit_id"`
	Units       text                `yaml:"units"`
	Power       text                `yaml:"power"`
	Energy      text                `yaml:"energy"`
	Efficiency  text                `yaml:"efficiency"`
	Lag         text                `yaml:"lag"`
	ChargeError text                `yaml:"charge_error"`
	StopsAtOnce bool                `yaml:"stops_at_once"`
	ReadOnly    bool                `yaml:"read_only"`
	Registers   map[string]register `yaml:"registers"`
}

type register struct {
	Address      text `yaml:"address"`
	Type         text `yaml:"type"`
	Scale        text `yaml:"scale"`
	Input        bool `yaml:"input"`
	LowWordFirst bool `yaml:"low_word_first"`
}

// line returns where the store is in the file, or 0 if it has no field.
func (s *store) line() int {
	return firstLine(s.Address, s.Units, s.Power, s.Energy, s.Efficiency, s.Lag)
}

// fields reads several fields, and keeps the first error.
type fields struct{ err error }

// optional returns a field's value, or the default if it is left out.
func optional[T any](f *fields, name string, t text, parse func(string) (T, error), otherwise T) T {
	if t.line == 0 {
		return otherwise
	}
	value, err := parse(t.value)
	if err != nil {
		f.err = cmp.Or(f.err, fmt.Errorf("line %d: store: %s: %w", t.line, name, err))
	}
	return value
}

// required returns the value of a field that has no default. give says what belongs in it.
func required[T any](f *fields, name string, t text, parse func(string) (T, error), give string) (value T) {
	if t.line == 0 {
		f.err = cmp.Or(f.err, fmt.Errorf("store: %s: is missing; give %s", name, give))
	}
	return optional(f, name, t, parse, value)
}

// parse returns what is written, which [state.Wiring.Check] has yet to judge. Its error gives the line.
func (s *store) parse() (*battery.Description, registers.Link, error) {
	var f fields
	link := registers.Link{
		Address: required(&f, "address", s.Address, asWritten, "the host and port of its Modbus TCP server, such as battery.example:502"),
		Unit:    optional(&f, "unit_id", s.UnitID, wholeNumber[uint8], defaultUnitID),
	}
	d := &battery.Description{
		Units:       int(required(&f, "units", s.Units, wholeNumber[uint16], "how many equal parts it has that fail one at a time")),
		Power:       required(&f, "power", s.Power, parseWatts, "the most that all its units can both give and take, such as 4MW"),
		Joules:      required(&f, "energy", s.Energy, units.ParseEnergy, "what all its units hold between 0% and 100%, such as 2MWh"),
		Efficiency:  required(&f, "efficiency", s.Efficiency, units.ParsePart, "the part of what it takes in that it gives back, such as 90%"),
		ChargeError: optional(&f, "charge_error", s.ChargeError, units.ParsePart, defaultChargeError),
		StopsAtOnce: s.StopsAtOnce,
		ReadOnly:    s.ReadOnly,
	}
	if !s.ReadOnly || s.Lag.line != 0 {
		d.Lag = required(&f, "lag", s.Lag, units.ParseSpan, "the longest that it takes to follow a step of the load, such as 20ms")
	}
	for _, point := range slices.Sorted(maps.Keys(s.Registers)) {
		r, name := s.Registers[point], fmt.Sprintf("registers: %.40s: ", point)
		link.Map = append(link.Map, registers.Register{
			Point:   registers.Point(point),
			Address: required(&f, name+"address", r.Address, wholeNumber[uint16], "that of its first register, counted from 0"),
			Type:    registers.Type(required(&f, name+"type", r.Type, asWritten, "uint16, int16, uint32, int32 or float32")),
			Scale:   optional(&f, name+"scale", r.Scale, parseScale, 1),
			Input:   r.Input, LowWordFirst: r.LowWordFirst,
		})
	}
	return d, link, f.err
}

func asWritten(value string) (string, error) {
	if value == "" {
		return "", errors.New("is empty")
	}
	return value, nil
}

// wholeNumber reads decimal, or hexadecimal after 0x, as plants' manuals have both. A leading zero does not make it octal.
func wholeNumber[T uint8 | uint16](value string) (T, error) {
	digits, base := value, 10
	if rest, isHex := strings.CutPrefix(strings.ToLower(value), "0x"); isHex {
		digits, base = rest, 16
	}
	number, err := strconv.ParseUint(digits, base, 64)
	if err != nil || number > uint64(^T(0)) {
		return 0, fmt.Errorf("%.40q is not a whole number from 0 to %d", value, ^T(0))
	}
	return T(number), nil
}

func parseScale(value string) (float64, error) {
	scale, err := strconv.ParseFloat(value, 64)
	if err != nil {
		return 0, fmt.Errorf("%.40q is not a number; give what one count is worth in watts, percent or seconds, such as 1000 for kW", value)
	}
	return scale, nil
}
