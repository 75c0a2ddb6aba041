package codec

import (
	"encoding/binary"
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
	case reflect.String:
		size := r.count()
		*(*string)(at), r.next = string(r.data[r.next:r.next+size]), r.next+size
	case reflect.Pointer:
		r.getPointer(s, (*unsafe.Pointer)(at))
	case reflect.Slice, reflect.Array:
		r.getItems(s, at)
	case reflect.Map:
		r.getMap(s, s.value(at))
	case reflect.Struct:
		r.getStruct(s, at)
	default:
		panic("codec: a " + s.of.String() + " cannot be received")
	}
}

func (r *reader) getPointer(s *shape, pointer *unsafe.Pointer) {
	if r.number() == 0 {
		*pointer = nil
		return
	}
	if *pointer == nil {
		*pointer = reflect.New(s.item.of).UnsafePointer()
	}
	r.get(s.item, *pointer)
}

func (r *reader) getItems(s *shape, at unsafe.Pointer) {
	first, count := s.items(at)
	if s.kind == reflect.Slice {
		had := count
		if count = r.count(); count == 0 && had == 0 {
			return
		}
		// The items are cleared, so that a copy which was made of one shares nothing with the next.
		slice := s.value(at)
		slice.SetLen(0)
		slice.Grow(count)
		slice.SetLen(count)
		slice.Clear()
		first = slice.UnsafePointer()
	}
	for i := range uintptr(count) {
		r.get(s.item, unsafe.Add(first, i*s.item.size))
	}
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

func (r *reader) getStruct(s *shape, at unsafe.Pointer) {
	size, outer := r.count(), r.end
	r.end = r.next + size
	for i := range s.fields {
		f := &s.fields[i]
		switch at := unsafe.Add(at, f.offset); {
		case r.next == r.end:
			f.value(at).SetZero() // The writer lacked it.
		case f.kind == reflect.Int64: // The commonest kinds are spared a call.
			*(*int64)(at) = unzigzag(r.number())
		case f.kind == reflect.Uint64:
			*(*uint64)(at) = r.number()
		default:
			r.get(&f.shape, at)
		}
	}
	r.next, r.end = r.end, outer
}
