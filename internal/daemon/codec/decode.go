package codec

import (
	"encoding/binary"
	"math"
	"math/bits"
	"reflect"
	"unsafe"
)

// reader reads data[next:end]. It yields zeros to the end of a struct in which it has found damage.
type reader struct {
	data      []byte
	next, end int
	damaged   bool
}

func (r *reader) check(sound bool) {
	if !sound {
		r.next, r.damaged = r.end, true
	}
}

// finish returns the verdict on a message that has been read.
func (r *reader) finish() error {
	if r.damaged || r.next < r.end {
		return ErrDamaged
	}
	return nil
}

// number reads a varint. One of up to eight bytes is read as a word, since a loop
// over its bytes would end at a branch that the processor cannot predict.
func (r *reader) number() uint64 {
	if r.next+8 <= len(r.data) {
		word := binary.LittleEndian.Uint64(r.data[r.next:])
		last := ^word & 0x8080808080808080 // has the top bit of each byte that would end the number
		if after := r.next + bits.TrailingZeros64(last)/8 + 1; last != 0 && after <= r.end {
			r.next = after
			word &= last ^ (last - 1)
			word = word&0x007f007f007f007f | word&0x7f007f007f007f00>>1
			word = word&0x00003fff00003fff | word&0x3fff00003fff0000>>2
			return word&0x000000000fffffff | word&0x0fffffff00000000>>4
		}
	}
	number, size := binary.Uvarint(r.data[r.next:r.end])
	r.next += max(size, 0)
	r.check(size > 0)
	return number
}

// count reads a number of items or bytes. Each takes a byte, so a short message cannot ask for much memory.
func (r *reader) count() int {
	count := r.number()
	r.check(count <= uint64(r.end-r.next))
	return int(min(count, uint64(r.end-r.next)))
}

// enter reads a length, and confines the reader to so many bytes. It returns the end that leave restores.
func (r *reader) enter() (outer int) {
	size := r.count()
	outer, r.end = r.end, r.next+size
	return outer
}

func (r *reader) leave(outer int) { r.next, r.end = r.end, outer }

var zeros [8]byte

// fixed reads the bytes of a float.
func (r *reader) fixed(size int) []byte {
	if r.next+size > r.end {
		r.check(false)
		return zeros[:]
	}
	r.next += size
	return r.data[r.next-size:]
}

func unzigzag(number uint64) int64 { return int64(number>>1) ^ -int64(number&1) }

func getSigned[T int8 | int16 | int32 | int64](r *reader, into *T) {
	number := unzigzag(r.number())
	*into = T(number)
	r.check(int64(*into) == number)
}

func getUnsigned[T uint8 | uint16 | uint32 | uint64](r *reader, into *T) {
	number := r.number()
	*into = T(number)
	r.check(uint64(*into) == number)
}

// get replaces what is at an address.
func (r *reader) get(s *shape, at unsafe.Pointer) {
	switch s.kind {
	case reflect.Bool:
		*(*bool)(at) = r.number() != 0
	case reflect.Int8:
		getSigned(r, (*int8)(at))
	case reflect.Int16:
		getSigned(r, (*int16)(at))
	case reflect.Int32:
		getSigned(r, (*int32)(at))
	case reflect.Int64:
		getSigned(r, (*int64)(at))
	case reflect.Uint8:
		getUnsigned(r, (*uint8)(at))
	case reflect.Uint16:
		getUnsigned(r, (*uint16)(at))
	case reflect.Uint32:
		getUnsigned(r, (*uint32)(at))
	case reflect.Uint64:
		getUnsigned(r, (*uint64)(at))
	case reflect.Float32:
		*(*uint32)(at) = binary.LittleEndian.Uint32(r.fixed(4))
	case reflect.Float64:
		*(*uint64)(at) = binary.LittleEndian.Uint64(r.fixed(8))
	case reflect.String:
		size := r.count()
		*(*string)(at), r.next = string(r.data[r.next:r.next+size]), r.next+size
	case reflect.Pointer: // an item of a list, which has no key
		if r.number() == 0 {
			s.reset(at)
		} else {
			r.get(s.item, s.target(at))
		}
	case reflect.Slice, reflect.Array:
		outer := r.enter()
		first, count := r.makeItems(s, at)
		for i := range uintptr(count) {
			r.get(s.item, unsafe.Add(first, i*s.item.size))
		}
		r.leave(outer)
	case reflect.Map:
		outer := r.enter()
		r.getMap(s, s.value(at))
		r.leave(outer)
	case reflect.Struct:
		outer := r.enter()
		r.getFields(s.fields, at)
		r.leave(outer)
	default:
		panic("codec: a " + s.of.String() + " cannot be received")
	}
}

// reset zeroes what is at an address, except that a slice keeps its room.
func (s *shape) reset(at unsafe.Pointer) {
	switch {
	case s.flat:
		clear(unsafe.Slice((*byte)(at), s.size))
	case s.kind == reflect.Pointer:
		*(*unsafe.Pointer)(at) = nil
	case s.kind == reflect.Slice:
		slice := (*[]struct{})(at)
		*slice = (*slice)[:0]
	case s.kind == reflect.String:
		*(*string)(at) = ""
	default:
		s.value(at).SetZero()
	}
}

// target returns what the pointer at an address refers to, which it first makes if the pointer is nil.
func (s *shape) target(at unsafe.Pointer) unsafe.Pointer {
	pointer := (*unsafe.Pointer)(at)
	if *pointer == nil {
		*pointer = reflect.New(s.item.of).UnsafePointer()
	}
	return *pointer
}

// makeItems reads a count, and gives the slice at an address that length. It returns the items that are to be read.
func (r *reader) makeItems(s *shape, at unsafe.Pointer) (first unsafe.Pointer, count int) {
	count = r.count()
	if s.kind == reflect.Array {
		r.check(count == s.of.Len())
		return s.items(at)
	}
	if room := (*[]struct{})(at); count == 0 || s.item.flat && count <= cap(*room) {
		*room = (*room)[:count]
		return s.items(at)
	}
	// The items are cleared, so that a copy which was made of one shares nothing with the next.
	slice := s.value(at)
	slice.SetLen(0)
	slice.Grow(count)
	slice.SetLen(count)
	slice.Clear()
	return s.items(at)
}

func (r *reader) getMap(s *shape, v reflect.Value) {
	v.SetZero()
	for range r.count() {
		if v.IsNil() {
			v.Set(reflect.MakeMap(s.of))
		}
		key, item := reflect.New(s.key.of), reflect.New(s.item.of)
		r.get(s.key, key.UnsafePointer())
		r.get(s.item, item.UnsafePointer())
		v.SetMapIndex(key.Elem(), item.Elem())
	}
}

// label reads a field's key. At the struct's end it returns one that is higher than any field's.
func (r *reader) label() uint64 {
	if r.next == r.end {
		return math.MaxUint64
	}
	return r.number()
}

// getFields reads a struct's fields to its end. The keys rise as the fields do, so one pass matches them.
func (r *reader) getFields(fields []field, base unsafe.Pointer) {
	label := r.label()
	for i := range fields {
		f := &fields[i]
		at := unsafe.Add(base, f.offset)
		for label/forms < f.label/forms {
			r.skip(label % forms)
			label = r.label()
		}
		if label != f.label {
			r.check(label/forms > f.label/forms)
			switch {
			case f.flat && f.size == 8: // The commonest sizes and kinds are spared a call.
				*(*[8]byte)(at) = [8]byte{}
			case f.flat && f.size == 4:
				*(*[4]byte)(at) = [4]byte{}
			default:
				f.reset(at)
			}
			continue
		}
		switch f.kind {
		case reflect.Int64:
			*(*int64)(at) = unzigzag(r.number())
		case reflect.Uint64:
			*(*uint64)(at) = r.number()
		case reflect.Float32:
			*(*uint32)(at) = binary.LittleEndian.Uint32(r.fixed(4))
		case reflect.Pointer:
			r.get(f.item, f.target(at))
		default:
			r.get(&f.shape, at)
		}
		if r.next < r.end && r.data[r.next] < 0x80 { // as most keys are
			label = uint64(r.data[r.next])
			r.next++
		} else {
			label = r.label()
		}
	}
}

// skip passes over the value of a field that this program lacks.
func (r *reader) skip(form uint64) {
	switch form {
	case varint:
		r.number()
	case fourBytes:
		r.fixed(4)
	case eightBytes:
		r.fixed(8)
	default:
		r.leave(r.enter())
	}
}
