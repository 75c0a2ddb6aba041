package codec

import (
	"encoding/binary"
	"reflect"
	"slices"
	"unsafe"
)

// put appends the encoding of what is at an address.
func (s *shape) put(to []byte, at unsafe.Pointer) []byte {
	switch s.kind {
	case reflect.Bool:
		return putFlag(to, *(*bool)(at))
	case reflect.Int8:
		return binary.AppendVarint(to, int64(*(*int8)(at)))
	case reflect.Int16:
		return binary.AppendVarint(to, int64(*(*int16)(at)))
	case reflect.Int32:
		return binary.AppendVarint(to, int64(*(*int32)(at)))
	case reflect.Int64:
		return binary.AppendVarint(to, *(*int64)(at))
	case reflect.Uint8:
		return binary.AppendUvarint(to, uint64(*(*uint8)(at)))
	case reflect.Uint16:
		return binary.AppendUvarint(to, uint64(*(*uint16)(at)))
	case reflect.Uint32:
		return binary.AppendUvarint(to, uint64(*(*uint32)(at)))
	case reflect.Uint64:
		return binary.AppendUvarint(to, *(*uint64)(at))
	case reflect.Float32:
		return binary.LittleEndian.AppendUint32(to, *(*uint32)(at))
	case reflect.Float64:
		return binary.LittleEndian.AppendUint64(to, *(*uint64)(at))
	case reflect.String:
		text := *(*string)(at)
		return append(binary.AppendUvarint(to, uint64(len(text))), text...)
	case reflect.Pointer: // an item of a list, which has no key
		target := *(*unsafe.Pointer)(at)
		if target == nil {
			return putFlag(to, false)
		}
		return s.item.put(putFlag(to, true), target)
	case reflect.Slice, reflect.Array:
		return putLength(s.putItems(append(to, 0), at), len(to))
	case reflect.Map:
		return putLength(s.putMap(append(to, 0), s.value(at)), len(to))
	case reflect.Struct:
		return putLength(putFields(append(to, 0), s.fields, at), len(to))
	default:
		panic("codec: a " + s.of.String() + " cannot be sent")
	}
}

func putFlag(to []byte, set bool) []byte {
	if set {
		return append(to, 1)
	}
	return append(to, 0)
}

// putLength replaces the byte to[start] with the length of what follows it. Most lengths fit there.
func putLength(to []byte, start int) []byte {
	size := len(to) - start - 1
	if size < 0x80 {
		to[start] = byte(size)
		return to
	}
	var length [binary.MaxVarintLen64]byte
	return slices.Replace(to, start, start+1, binary.AppendUvarint(length[:0], uint64(size))...)
}

func (s *shape) putItems(to []byte, at unsafe.Pointer) []byte {
	first, count := s.items(at)
	to = binary.AppendUvarint(to, uint64(count))
	for i := range uintptr(count) {
		to = s.item.put(to, unsafe.Add(first, i*s.item.size))
	}
	return to
}

func (s *shape) putMap(to []byte, v reflect.Value) []byte {
	to = binary.AppendUvarint(to, uint64(v.Len()))
	key, item := reflect.New(s.key.of), reflect.New(s.item.of)
	for entry := v.MapRange(); entry.Next(); {
		key.Elem().SetIterKey(entry)
		item.Elem().SetIterValue(entry)
		to = s.item.put(s.key.put(to, key.UnsafePointer()), item.UnsafePointer())
	}
	return to
}

// putFields appends those of a struct's fields that are not zero. The commonest kinds are spared a call.
func putFields(to []byte, fields []field, base unsafe.Pointer) []byte {
	for i := range fields {
		f := &fields[i]
		at := unsafe.Add(base, f.offset)
		switch f.kind {
		case reflect.Int64:
			if number := *(*int64)(at); number != 0 {
				to = binary.AppendVarint(binary.AppendUvarint(to, f.label), number)
			}
		case reflect.Uint64:
			if number := *(*uint64)(at); number != 0 {
				to = binary.AppendUvarint(binary.AppendUvarint(to, f.label), number)
			}
		case reflect.Float32:
			if bits := *(*uint32)(at); bits != 0 {
				to = binary.LittleEndian.AppendUint32(binary.AppendUvarint(to, f.label), bits)
			}
		case reflect.Bool:
			if *(*bool)(at) {
				to = append(binary.AppendUvarint(to, f.label), 1)
			}
		case reflect.Pointer:
			if target := *(*unsafe.Pointer)(at); target != nil {
				to = f.item.put(binary.AppendUvarint(to, f.label), target)
			}
		case reflect.Slice:
			if _, count := f.items(at); count > 0 {
				to = f.put(binary.AppendUvarint(to, f.label), at)
			}
		case reflect.Array: // Its count is never 0, so its bytes would not show that it is zero.
			if !f.value(at).IsZero() {
				to = f.put(binary.AppendUvarint(to, f.label), at)
			}
		default:
			to = f.putUnlessZero(to, at)
		}
	}
	return to
}

// putUnlessZero appends a field, and takes it back if its value's bytes are all 0.
func (f *field) putUnlessZero(to []byte, at unsafe.Pointer) []byte {
	keyed := binary.AppendUvarint(to, f.label)
	whole := f.put(keyed, at)
	for _, b := range whole[len(keyed):] {
		if b != 0 {
			return whole
		}
	}
	return whole[:len(to)]
}
