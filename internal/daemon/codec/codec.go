// Package codec encodes the messages between splay's processes, compactly enough
// that a renewal is a small datagram and costs a controller about a microsecond.
//
// The encoding follows the Go types. An integer is a varint, a float its bits, and
// a pointer a flag and its value. A string, slice or map is a count and its items.
// A struct is its length in bytes and its fields in order. Fields that the reader
// lacks are skipped, and those that the writer lacked stay zero. So a field added
// at the end of a struct needs no new version of the datagram; any other change does.
package codec

import (
	"bytes"
	"errors"
	"reflect"
	"sync"
	"unsafe"
)

// Append encodes the struct that message points to at the end of buffer. A type
// that cannot be encoded is a bug, and panics.
func Append(buffer *bytes.Buffer, message any) {
	s, at := locate(message)
	buffer.Write(s.put(buffer.AvailableBuffer(), at))
}

// Encode returns what Append would write.
func Encode(message any) []byte {
	s, at := locate(message)
	return s.put(make([]byte, 0, 128), at)
}

// ErrDamaged reports data that is not the encoding of such a message.
var ErrDamaged = errors.New("codec: the message is damaged")

// Decode replaces the struct that message points to, and keeps nothing of data.
// It writes over what the struct's pointers and slices already refer to, so decoding
// into the same one again allocates only for strings, maps and what a slice's items refer to.
func Decode(data []byte, message any) error {
	s, at := locate(message)
	r := reader{data: data, end: len(data)}
	if r.get(s, at); r.damaged || r.next < r.end {
		return ErrDamaged
	}
	return nil
}

// shape is how a type lies in memory. It is worked out once, because reflecting on
// each field of each message would cost more than the cipher does.
type shape struct {
	of     reflect.Type
	kind   reflect.Kind // a number's is that of the sized integer with its bits
	size   uintptr
	fields []field // of a struct
	key    *shape  // of a map
	item   *shape  // what a pointer, slice, array or map holds
}

type field struct {
	shape
	offset uintptr
}

var shapes sync.Map // from the reflect.Type of a pointer to a message

func locate(message any) (*shape, unsafe.Pointer) {
	v := reflect.ValueOf(message)
	s, known := shapes.Load(v.Type())
	if !known {
		s, _ = shapes.LoadOrStore(v.Type(), shapeOf(v.Type().Elem()))
	}
	return s.(*shape), v.UnsafePointer()
}

// shapeOf takes a type that does not hold itself, however deep.
func shapeOf(t reflect.Type) *shape {
	s := &shape{of: t, kind: t.Kind(), size: t.Size()}
	switch s.kind {
	case reflect.Int:
		s.kind = map[uintptr]reflect.Kind{4: reflect.Int32, 8: reflect.Int64}[s.size]
	case reflect.Uint, reflect.Float32, reflect.Float64:
		s.kind = map[uintptr]reflect.Kind{4: reflect.Uint32, 8: reflect.Uint64}[s.size]
	case reflect.Struct:
		for f := range t.Fields() {
			s.fields = append(s.fields, field{*shapeOf(f.Type), f.Offset})
		}
	case reflect.Map:
		s.key, s.item = shapeOf(t.Key()), shapeOf(t.Elem())
	case reflect.Pointer, reflect.Slice, reflect.Array:
		s.item = shapeOf(t.Elem())
	default:
	}
	return s
}

// value returns what is at an address, for the work that only package reflect can do.
func (s *shape) value(at unsafe.Pointer) reflect.Value { return reflect.NewAt(s.of, at).Elem() }

// items returns where the items of the slice or array at an address begin, and their number.
func (s *shape) items(at unsafe.Pointer) (first unsafe.Pointer, count int) {
	if s.kind == reflect.Array {
		return at, s.of.Len()
	}
	slice := *(*[]struct{})(at)
	return unsafe.Pointer(unsafe.SliceData(slice)), len(slice)
}
