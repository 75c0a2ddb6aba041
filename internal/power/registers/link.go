package registers

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
)

// Link is how a plant is reached.
type Link struct {
	// Address is the host and the port of its Modbus TCP server.
	Address string `cbor:"1,keyasint,omitempty" since:"5"`
	// Unit is its Modbus unit identifier.
	Unit uint8 `cbor:"2,keyasint,omitempty" since:"5"`
	// Map has the points that are not to be looked for in SunSpec's models.
	Map Map `cbor:"3,keyasint,omitempty" since:"5"`
}

// Map lists registers, at most one for each point.
type Map []Register

var (
	// Readings are the points that are only read, and Orders those that are written.
	Readings = []Point{Charge, Power, Heartbeat, Units, Fault, Health, Feed, Remaining}
	Orders   = []Point{Low, High, Target, Term, Serial}
	// Essential are the points without which a plant cannot be read. SunSpec has them all.
	Essential = []Point{Charge, Power, Heartbeat}
	// steering are the points without which a plant cannot be ordered. SunSpec has none of them.
	steering = []Point{Low, High, Target, Term, Remaining, Units, Feed}
)

// addressForm matches a name, an IPv4 address or an IPv6 address in brackets, and a port.
var addressForm = regexp.MustCompile(`^(?:[\w.-]{1,253}|\[[\w:.%]{2,64}\]):(\d{1,5})$`)

// Find returns the register of a point.
func (m Map) Find(point Point) (Register, bool) {
	i := slices.IndexFunc(m, func(r Register) bool { return r.Point == point })
	if i < 0 {
		return Register{}, false
	}
	return m[i], true
}

// Lacks returns those of some points that have no register.
func (m Map) Lacks(points []Point) []Point {
	return slices.DeleteFunc(slices.Clone(points), func(point Point) bool {
		_, found := m.Find(point)
		return found
	})
}

// Sorted returns the holding registers by address, and then the input registers.
func (m Map) Sorted() Map {
	place := func(r Register) int {
		if r.Input {
			return 1<<16 + int(r.Address)
		}
		return int(r.Address)
	}
	return slices.SortedStableFunc(slices.Values(m), func(a, b Register) int { return cmp.Compare(place(a), place(b)) })
}

// Order returns the registers of an order, by address.
func (m Map) Order() Map {
	return slices.DeleteFunc(m.Sorted(), func(r Register) bool { return !slices.Contains(Orders, r.Point) })
}

// Equal reports whether two links are the same.
func (l *Link) Equal(other *Link) bool {
	return l.Address == other.Address && l.Unit == other.Unit && slices.Equal(l.Map, other.Map)
}

// Check returns what is wrong with the link to a plant that takes orders, or to one that is only read.
func (l *Link) Check(takesOrders bool) error {
	if !isHostAndPort(l.Address) {
		return fmt.Errorf("address: %.64q is not a host and a port, such as battery.example:502", l.Address)
	}
	if err := l.Map.check(); err != nil {
		return fmt.Errorf("registers: %w", err)
	}
	order := l.Map.Order()
	if !takesOrders {
		if len(order) > 0 {
			return fmt.Errorf("registers: %s: a store that is read_only takes no order", order[0].Point)
		}
		return nil
	}
	if lacking := l.Map.Lacks(steering); len(lacking) > 0 {
		return fmt.Errorf("registers: %v are missing. SunSpec has no band for a feed, so map those of the plant's own controller, or write read_only: true", lacking)
	}
	// One write then carries a whole order, so the plant never holds a part of one and a part of another.
	for i, r := range order {
		if r.Input {
			return fmt.Errorf("registers: %s: an input register cannot be written", r.Point)
		}
		if i > 0 && order[i-1].End() != int(r.Address) {
			return fmt.Errorf("registers: %s: an order is one write, so it must follow %s at address %d", r.Point, order[i-1].Point, order[i-1].End())
		}
	}
	return nil
}

func isHostAndPort(address string) bool {
	parts := addressForm.FindStringSubmatch(address)
	if parts == nil {
		return false
	}
	port, err := strconv.ParseUint(parts[1], 10, 16)
	return err == nil && port > 0
}

func (m Map) check() error {
	for i, r := range m {
		if !slices.Contains(Readings, r.Point) && !slices.Contains(Orders, r.Point) {
			return fmt.Errorf("%.40q is none of %v", r.Point, slices.Concat(Readings, Orders))
		}
		if _, twice := m[:i].Find(r.Point); twice {
			return fmt.Errorf("%s: is given twice", r.Point)
		}
		if err := r.check(); err != nil {
			return fmt.Errorf("%s: %w", r.Point, err)
		}
	}
	sorted := m.Sorted()
	for i := 1; i < len(sorted); i++ {
		before, r := sorted[i-1], sorted[i]
		if before.Input == r.Input && before.End() > int(r.Address) {
			return fmt.Errorf("%s: address %d is a part of %s", r.Point, r.Address, before.Point)
		}
	}
	return nil
}

func (r Register) check() error {
	signed := slices.Contains([]Point{Power, Feed, Low, High}, r.Point)
	switch {
	case r.Type.Words() == 0:
		return fmt.Errorf("type: %.40q is none of uint16, int16, uint32, int32 and float32", r.Type)
	case r.End() > 1<<16:
		return errors.New("address: its second register would be past the last, which is 65535")
	case r.Scale == 0 || math.IsNaN(r.Scale) || math.IsInf(r.Scale, 0):
		return fmt.Errorf("scale: must be what one count is worth, such as 0.1 or 1000, and not %g", r.Scale)
	case r.Scale < 0 && !signed:
		return errors.New("scale: only watts can have their sign reversed")
	case r.Point == Power && (r.Type == Uint16 || r.Type == Uint32):
		return errors.New("type: power has a sign, so it must be int16, int32 or float32")
	case r.LowWordFirst && r.Type.Words() == 1:
		return fmt.Errorf("low_word_first: a %s is one word", r.Type)
	}
	return nil
}
