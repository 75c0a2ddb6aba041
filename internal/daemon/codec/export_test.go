package codec

import "unsafe"

// FieldsReleased encodes each of a struct's fields in turn, as release 064e19d would.
func FieldsReleased(message any) (to []byte) {
	s, at := locate(message)
	for _, f := range s.fields {
		to = f.putReleased(to, unsafe.Add(at, f.offset))
	}
	return to
}
