// Package codec encodes the messages between splay's processes, compactly enough
// that a renewal is a small datagram and costs a controller about a microsecond.
//
// The encoding follows the Go types. An integer is a varint, and a float is its 4 or 8 bytes. All else begins with its
// length in bytes. A slice or a map then has a count and its items. A struct has the fields that are not zero, each
// after a key, in the order of their numbers. The key is a varint: 4 times the field's number, plus its form.
//
// A field's number is in its tag, as in `wire:"7"`. A reader skips the numbers that it lacks, and zeroes those that the
// writer lacked. So a field may be added, moved or dropped, as long as no number is ever given a second meaning.
// A field with no tag follows the one before it, which will do only between processes of one program.
//
// Protocol buffers are much the same, but would need a second set of types, and a copy of each request into them.
package codec

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strconv"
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
	r.get(s, at)
	return r.finish()
}

// A value's form is all that a reader needs in order to skip it.
const (
	varint = iota
	fourBytes
	eightBytes
	withLength

	forms
)

// shape is how a type lies in memory. It is worked out once, because reflecting on
// each field of each message would cost more than the cipher does.
type shape struct {
	kind   reflect.Kind // an int's or a uint's is that of the integer of its size
	flat   bool         // it holds no pointer, so its bytes are all there is to it
	size   uintptr
	fields []field // of a struct, by number
	key    *shape  // of a map
	item   *shape  // what a pointer, slice, array or map holds
	of     reflect.Type
}

type field struct {
	label  uint64 // its key on the wire
	offset uintptr
	shape
}

func (f *field) number() int { return int(f.label / forms) }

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
	s.flat = s.kind >= reflect.Bool && s.kind <= reflect.Float64
	switch s.kind {
	case reflect.Int:
		s.kind = map[uintptr]reflect.Kind{4: reflect.Int32, 8: reflect.Int64}[s.size]
	case reflect.Uint:
		s.kind = map[uintptr]reflect.Kind{4: reflect.Uint32, 8: reflect.Uint64}[s.size]
	case reflect.Struct:
		s.fields = fieldsOf(t)
		s.flat = !slices.ContainsFunc(s.fields, func(f field) bool { return !f.flat })
	case reflect.Map:
		s.key, s.item = shapeOf(t.Key()), shapeOf(t.Elem())
	case reflect.Pointer, reflect.Slice, reflect.Array:
		s.item = shapeOf(t.Elem())
	default:
	}
	return s
}

// fieldsOf returns a struct's fields in the order of their numbers.
func fieldsOf(t reflect.Type) (fields []field) {
	number := 0
	for f := range t.Fields() {
		number++
		if tag, tagged := f.Tag.Lookup("wire"); tagged {
			number, _ = strconv.Atoi(tag)
		}
		if number < 1 || slices.ContainsFunc(fields, func(other field) bool { return other.number() == number }) {
			panic(fmt.Sprintf("codec: %v.%s needs a tag `wire:\"N\"` with a number of its own", t, f.Name))
		}
		s := shapeOf(f.Type)
		fields = append(fields, field{uint64(number)*forms + s.form(), f.Offset, *s})
	}
	slices.SortFunc(fields, func(a, b field) int { return cmp.Compare(a.label, b.label) })
	return fields
}

// form returns that of a field of this shape. A pointer's key shows that it is set, so only its target follows.
func (s *shape) form() uint64 {
	switch s.kind {
	case reflect.Float32:
		return fourBytes
	case reflect.Float64:
		return eightBytes
	case reflect.Pointer:
		return s.item.form()
	case reflect.String, reflect.Slice, reflect.Array, reflect.Map, reflect.Struct:
		return withLength
	default:
		return varint
	}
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
