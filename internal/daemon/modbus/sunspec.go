package modbus

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	gridx "github.com/grid-x/modbus"

	"splay/internal/power/registers"
)

// A SunSpec device has a marker at one of three addresses, and after it a chain of models. Each model begins with its
// number and its length, and has its points at fixed offsets from that number. A point that the device does not
// implement holds a value that is kept for the purpose, and most points are scaled by a power of ten in another register.

const (
	marker     = "SunS"
	endOfChain = 0xFFFF
	// mostModels bounds the walk along a chain that never ends.
	mostModels = 100
	// mostFactor is the largest power of ten that a scale factor may be, either way.
	mostFactor = 10
)

var markerAddresses = []int{40000, 0, 50000}

// sunspecPoint is one of splay's points in one of SunSpec's models.
type sunspecPoint struct {
	point  registers.Point
	model  int
	name   string // SunSpec's own
	offset int
	kind   registers.Type
	// factor is the offset of its scale factor, or 0 if it has none.
	factor int
	// faults are the values of a state that set the point to 1. Only [registers.Fault] and [impaired] have them.
	faults []float64
}

// impaired is a point that only SunSpec has. It is 1 while the plant is in service and may not follow an order in full.
// Such a plant is still sent its orders, since an order may be what wakes it.
const impaired registers.Point = "impaired"

// sunspecPoints are of the models for AC measurements (701), storage capacity (713) and control (715). No model has a band for a feed.
var sunspecPoints = []sunspecPoint{
	{point: registers.Fault, model: 701, name: "InvSt", offset: 4, kind: registers.Uint16, faults: []float64{0, 5, 6}}, // off, shutting down, fault
	{point: registers.Fault, model: 701, name: "ConnSt", offset: 5, kind: registers.Uint16, faults: []float64{0}},      // disconnected
	{point: impaired, model: 701, name: "St", offset: 3, kind: registers.Uint16, faults: []float64{0}},                 // off
	{point: impaired, model: 701, name: "InvSt", offset: 4, kind: registers.Uint16, faults: []float64{1, 2, 4, 7}},     // sleeping, starting, throttled, standby
	{point: impaired, model: 715, name: "LocRemCtl", offset: 2, kind: registers.Uint16, faults: []float64{1}},          // local
	{point: registers.Power, model: 701, name: "W", offset: 10, kind: registers.Int16, factor: 116},
	{point: registers.Charge, model: 713, name: "SoC", offset: 4, kind: registers.Uint16, factor: 8},
	{point: registers.Health, model: 713, name: "SoH", offset: 5, kind: registers.Uint16, factor: 8},
	{point: registers.Fault, model: 713, name: "Sta", offset: 6, kind: registers.Uint16, faults: []float64{2}}, // error
	{point: registers.Heartbeat, model: 715, name: "DERHb", offset: 3, kind: registers.Uint32},
}

var unimplemented = map[registers.Type]float64{registers.Uint16: math.MaxUint16, registers.Int16: math.MinInt16, registers.Uint32: math.MaxUint32}

func (s *sunspecPoint) String() string {
	return fmt.Sprintf("%s of SunSpec's model %d", s.name, s.model)
}

// end returns the offset after the last register that the point needs.
func (s *sunspecPoint) end() int { return max(s.offset+s.kind.Words(), s.factor+1) }

// decode takes the point from its model's registers. The scale factor comes from the same answer, since a device may change it.
func (s *sunspecPoint) decode(model []byte, into figures) error {
	figure := registers.Register{Type: s.kind, Scale: 1}.Decode(model[2*s.offset:])
	factor := 0
	if s.factor != 0 {
		factor = int(int16(binary.BigEndian.Uint16(model[2*s.factor:])))
	}
	given := figure != unimplemented[s.kind] && -mostFactor <= factor && factor <= mostFactor
	switch {
	case !given && slices.Contains(registers.Essential, s.point):
		return fmt.Errorf("the plant gives no %v; map %s under registers in the wiring file", s, s.point)
	case !given:
	case s.faults == nil:
		into[s.point] = figure * math.Pow10(factor)
	case slices.Contains(s.faults, figure):
		into[s.point] = 1
	}
	return nil
}

// findInSunSpec returns the blocks of the points that the map leaves out. It asks nothing of a plant whose map has all the essential ones.
func (p *plant) findInSunSpec(ctx context.Context) (blocks []block, err error) {
	needed := p.link.Map.Lacks(registers.Essential)
	if len(needed) == 0 {
		return nil, nil
	}
	if err := p.walkModels(ctx); err != nil {
		return nil, err
	}
	models := p.walk.models
	p.walk = walk{}
	byModel := map[int][]sunspecPoint{}
	for _, s := range sunspecPoints {
		_, mapped := p.link.Map.Find(s.point)
		switch {
		case mapped:
		case models[s.model].words >= s.end():
			byModel[s.model] = append(byModel[s.model], s)
		case slices.Contains(needed, s.point):
			return nil, fmt.Errorf("the plant has no %v; map %s under registers in the wiring file", &s, s.point)
		}
	}
	for model, points := range byModel {
		b := block{address: models[model].address}
		for _, s := range points {
			b.words = max(b.words, s.end())
		}
		b.decode = func(data []byte, into figures) (err error) {
			if number := int(binary.BigEndian.Uint16(data)); number != model {
				return fmt.Errorf("SunSpec's model %d is no longer at register %d", model, b.address)
			}
			for _, s := range points {
				err = errors.Join(err, s.decode(data, into))
			}
			return err
		}
		blocks = append(blocks, b)
	}
	return blocks, nil
}

// extent is where a model lies, with its number and its length.
type extent struct{ address, words int }

// walk is how far the chain of models has been followed. Each model takes a request, so a slow plant's chain takes several exchanges.
type walk struct {
	// markers counts the addresses that have no marker.
	markers int
	// models has the first model of each number, and is nil until the marker has been found. next is the address after the last of count.
	models      map[int]extent
	next, count int
}

// walkModels follows the chain to its end, from wherever the last call got to.
func (p *plant) walkModels(ctx context.Context) error {
	w := &p.walk
	if err := p.findMarker(ctx); err != nil {
		return err
	}
	for w.count < mostModels && w.next+2 <= 1<<16 {
		head, err := p.fetch(ctx, false, w.next, 2)
		if isRefusal(err) { // some devices leave out the end of the chain
			break
		}
		if err != nil {
			return err
		}
		number, words := int(binary.BigEndian.Uint16(head)), 2+int(binary.BigEndian.Uint16(head[2:]))
		if number == endOfChain {
			break
		}
		if _, again := w.models[number]; !again {
			w.models[number] = extent{w.next, words}
		}
		w.next += words
		w.count++
	}
	return nil
}

// findMarker begins the walk at the first model, unless it has begun.
func (p *plant) findMarker(ctx context.Context) error {
	w := &p.walk
	if w.models != nil {
		return nil
	}
	for _, address := range markerAddresses[w.markers:] {
		data, err := p.fetch(ctx, false, address, 2)
		if err != nil && !isRefusal(err) {
			return err
		}
		if string(data) == marker {
			w.models, w.next = map[int]extent{}, address+2
			return nil
		}
		w.markers++
	}
	*w = walk{}
	return fmt.Errorf("unit %d has no SunSpec marker at any of the addresses %v; correct unit_id, or map %v under registers in the wiring file",
		p.link.Unit, markerAddresses, p.link.Map.Lacks(registers.Essential))
}

// isRefusal reports whether the plant itself has dealt with a request, and refused it. The higher exception codes say that
// it is busy or still at work, or are a gateway's that cannot reach it. Those tell nothing of its registers, or of earlier requests.
func isRefusal(err error) bool {
	exception, is := errors.AsType[*gridx.Error](err)
	return is && exception.ExceptionCode <= gridx.ExceptionCodeServerDeviceFailure
}
