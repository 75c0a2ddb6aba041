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
	case reflect.String:
		text := *(*string)(at)
		return append(binary.AppendUvarint(to, uint64(len(text))), text...)
	case reflect.Pointer:
		target := *(*unsafe.Pointer)(at)
		if to = putFlag(to, target != nil); target != nil {
			to = s.item.put(to, target)
		}
		return to
	case reflect.Slice, reflect.Array:
		first, count := s.items(at)
		if s.kind == reflect.Slice {
			to = binary.AppendUvarint(to, uint64(count))
		}
		for i := range uintptr(count) {
			to = s.item.put(to, unsafe.Add(first, i*s.item.size))
		}
		return to
	case reflect.Map:
		return s.putMap(to, s.value(at))
	case reflect.Struct:
		return s.putStruct(to, at)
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

func (s *shape) putStruct(to []byte, at unsafe.Pointer) []byte {
	start := len(to)
	to = append(to, 0) // most lengths fit here
	for i := range s.fields {
		f := &s.fields[i]
		switch at := unsafe.Add(at, f.offset); f.kind {
		case reflect.Int64: // The commonest kinds are spared a call.
			to = binary.AppendVarint(to, *(*int64)(at))
		case reflect.Uint64:
			to = binary.AppendUvarint(to, *(*uint64)(at))
		default:
			to = f.put(to, at)
		}
	}
	size := len(to) - start - 1
	if size < 0x80 {
		to[start] = byte(size)
		return to
	}
	var length [binary.MaxVarintLen64]byte
	return slices.Replace(to, start, start+1, binary.AppendUvarint(length[:0], uint64(size))...)
}
