package state

import (
	"reflect"
	"strings"
	"testing"
)

// The encoder leaves out both of two fields that have one key.
func TestNoTwoStoredFieldsShareAKey(t *testing.T) {
	var check func(reflect.Type)
	check = func(of reflect.Type) {
		switch of.Kind() {
		case reflect.Pointer, reflect.Slice, reflect.Array, reflect.Map:
			check(of.Elem())
		case reflect.Struct:
			names := map[string]string{}
			for field := range of.Fields() {
				key, _, _ := strings.Cut(field.Tag.Get("cbor"), ",")
				if other := names[key]; other != "" && key != "" && key != "-" {
					t.Errorf("%v.%s and %s both have the key %s", of, field.Name, other, key)
				}
				names[key] = field.Name
				check(field.Type)
			}
		default:
		}
	}
	for _, root := range storedTypes {
		check(root)
	}
}
