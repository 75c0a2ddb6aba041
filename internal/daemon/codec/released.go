package codec

import (
	"bytes"
	"encoding/binary"
	"reflect"
	"slices"
	"unsafe"
)

// This file is frozen. It is the encoding of release 064e19d, and goes once no upgrade begins from that.
//
// There a float is a varint of its bits, a pointer is a flag and its target, and a slice or a map is a count and its items.
// A struct is its length and then every field, by position. The field at position i, from 1, is the one that has number i.
//
// That release skips whatever follows the last field that it knows. So the fields that have been added since go there,
// in the numbered encoding, and two later programs tell each other the same in either encoding.

// releasedCounts says how many fields each struct had.
var releasedCounts = map[string]int{
	"allocator.Ended": 4, "allocator.Fault": 3, "allocator.FeederTotal": 5, "allocator.Fetch": 2, "allocator.Heard": 2,
	"allocator.Load": 7, "allocator.Memory": 2, "allocator.Message": 17, "allocator.Node": 6, "allocator.NodeGrant": 12,
	"allocator.Page": 6, "allocator.Query": 5, "allocator.Role": 2, "allocator.Row": 2, "allocator.Rows": 6,
	"allocator.Status": 6,
	"datagram.Edition": 4, "datagram.HailBody": 6, "datagram.ReplyBody": 5, "datagram.RequestBody": 3, "datagram.Roster": 3,
	"lease.Ask": 12, "lease.Bequest": 3, "lease.Book": 12, "lease.Change": 6, "lease.Feeder": 15,
	"lease.Grant": 12, "lease.Incarnation": 2, "lease.Ping": 3, "lease.Pong": 6, "lease.Rating": 2,
	"lease.Route": 5, "lease.Serial": 2,
	"level.Claim": 32, "level.Cover": 2, "level.Demand": 19, "level.Memory": 25, "level.Offer": 25,
	"level.Second": 7, "level.Shift": 2, "level.Span": 2, "level.Stairs": 3, "level.Steering": 25,
	"level.Summary": 27, "level.Worth": 8,
	"rhythm.Model": 11, "rhythm.Offset": 3,
	"site.Hardware": 12, "site.Surge": 2,
	"wire.Assignment": 2, "wire.CapStep": 3, "wire.Meter": 5, "wire.Reply": 4, "wire.Report": 11,
	"wire.Request": 13, "wire.Second": 23, "wire.Steering": 2, "wire.Task": 11, "wire.TaskStatus": 7,
	"wire.Telemetry": 9,
}

type position struct {
	of     string
	number int
}

// A position whose field has been dropped is sent as 0, except for these.
var (
	// releasedSet are the flags without which that release takes the sender for a still earlier one.
	releasedSet = []position{{"level.Demand", 17}, {"level.Offer", 23}}
	// releasedBurn repeats the position before it, which is the ballast.
	releasedBurn = position{"level.Demand", 14}
	// releasedFaults is sent as 0 too, but is read as the list of structs that it was.
	releasedFaults = position{"allocator.Message", 17}
)

// releasedOnly are the fields that only that release reads. The numbered encoding leaves them out.
var releasedOnly = []position{{"allocator.Node", 6}, {"level.Steering", 12}, {"level.Steering", 13}}

// laterMark is a field with the number 0. It follows a message's positions, and shows that its writer knows the numbered encoding.
var laterMark = []byte{varint, 1}

// releasedLayout is how a struct is sent to that release.
type releasedLayout struct {
	name      string
	positions []*field // nil where one has been dropped
	later     []field
}

func (s *shape) layOutReleased() {
	name := s.of.String()
	s.released = &releasedLayout{name: name, positions: make([]*field, releasedCounts[name])}
	for _, f := range s.fields {
		if f.number() <= len(s.released.positions) {
			s.released.positions[f.number()-1] = &f
		} else {
			s.released.later = append(s.released.later, f)
		}
	}
	s.fields = slices.DeleteFunc(s.fields, func(f field) bool { return slices.Contains(releasedOnly, position{name, f.number()}) })
}

// AppendReleased is [Append] in the encoding of release 064e19d.
func AppendReleased(buffer *bytes.Buffer, message any) {
	s, at := locate(message)
	buffer.Write(s.released.put(buffer.AvailableBuffer(), at, laterMark))
}

// DecodeReleased is [Decode] for the encoding of release 064e19d. It reports whether the writer is a later program.
func DecodeReleased(data []byte, message any) (later bool, err error) {
	s, at := locate(message)
	r := reader{data: data, end: len(data)}
	later = s.released.get(&r, at)
	return later, r.finish()
}

func (s *shape) putReleased(to []byte, at unsafe.Pointer) []byte {
	switch s.kind {
	case reflect.Float32:
		return binary.AppendUvarint(to, uint64(*(*uint32)(at)))
	case reflect.Float64:
		return binary.AppendUvarint(to, *(*uint64)(at))
	case reflect.Pointer:
		target := *(*unsafe.Pointer)(at)
		if target == nil {
			return putFlag(to, false)
		}
		return s.item.putReleased(putFlag(to, true), target)
	case reflect.Slice:
		first, count := s.items(at)
		to = binary.AppendUvarint(to, uint64(count))
		for i := range uintptr(count) {
			to = s.item.putReleased(to, unsafe.Add(first, i*s.item.size))
		}
		return to
	case reflect.Map: // none holds anything but integers and strings
		return s.putMap(to, s.value(at))
	case reflect.Struct:
		return s.released.put(to, at, nil)
	default:
		return s.put(to, at)
	}
}

func (l *releasedLayout) put(to []byte, at unsafe.Pointer, mark []byte) []byte {
	start := len(to)
	to = append(to, 0)
	for i, f := range l.positions {
		switch here := (position{l.name, i + 1}); {
		case f != nil:
			to = f.putReleased(to, unsafe.Add(at, f.offset))
		case here == releasedBurn:
			ballast := l.positions[i-1]
			to = ballast.put(to, unsafe.Add(at, ballast.offset))
		default:
			to = putFlag(to, slices.Contains(releasedSet, here))
		}
	}
	return putLength(putFields(append(to, mark...), l.later, at), start)
}

func (r *reader) getReleased(s *shape, at unsafe.Pointer) {
	switch s.kind {
	case reflect.Float32:
		getUnsigned(r, (*uint32)(at))
	case reflect.Float64:
		getUnsigned(r, (*uint64)(at))
	case reflect.Pointer:
		if r.number() == 0 {
			s.reset(at)
		} else {
			r.getReleased(s.item, s.target(at))
		}
	case reflect.Slice:
		first, count := r.makeItems(s, at)
		for i := range uintptr(count) {
			r.getReleased(s.item, unsafe.Add(first, i*s.item.size))
		}
	case reflect.Map:
		r.getMap(s, s.value(at))
	case reflect.Struct:
		s.released.get(r, at)
	default:
		r.get(s, at)
	}
}

// get reads a struct, and reports whether anything followed its positions.
func (l *releasedLayout) get(r *reader, at unsafe.Pointer) (later bool) {
	outer := r.enter()
	for i, f := range l.positions {
		switch {
		case f != nil:
			r.getReleased(&f.shape, unsafe.Add(at, f.offset))
		case position{l.name, i + 1} == releasedFaults:
			for range r.count() {
				r.skip(withLength)
			}
		default:
			r.skip(varint)
		}
	}
	later = r.next < r.end
	r.getFields(l.later, at)
	r.leave(outer)
	return later
}
