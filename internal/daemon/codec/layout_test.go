package codec_test

import (
	"fmt"
	"os"
	"reflect"
	"strings"
	"testing"

	"splay/internal/daemon/datagram"
	"splay/internal/power/allocator"
	"splay/internal/power/wire"
)

var betweenMachines = []reflect.Type{
	reflect.TypeFor[datagram.RequestBody](), reflect.TypeFor[datagram.ReplyBody](), reflect.TypeFor[datagram.HailBody](),
	reflect.TypeFor[wire.Telemetry](), reflect.TypeFor[allocator.Message](),
}

// layout adds the name and type of each field that a type holds, however deep, by its struct and its number.
func layout(t *testing.T, fields map[string]string, kind reflect.Type) {
	switch kind.Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Array, reflect.Map:
		layout(t, fields, kind.Elem())
	case reflect.Struct:
		for field := range kind.Fields() {
			if field.Tag.Get("wire") == "" {
				t.Errorf("%v.%s is sent between machines, so it needs a tag `wire:\"N\"` with a number that its struct has never used", kind, field.Name)
			}
			fields[fmt.Sprint(kind, " ", field.Tag.Get("wire"))] = fmt.Sprint(field.Name, " ", field.Type)
			layout(t, fields, field.Type)
		}
	default:
	}
}

// Machines that run different releases would silently misread a number that has a new meaning.
// The file has every number that a release has used. At each release, add what this test logs under -v.
func TestNoFieldBetweenMachinesHasMoved(t *testing.T) {
	fields := map[string]string{}
	for _, kind := range betweenMachines {
		layout(t, fields, kind)
	}
	released, err := os.ReadFile("testdata/layout.txt")
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(released)) {
		number, was, _ := strings.Cut(strings.TrimSpace(line), ": ")
		if is := fields[number]; is != "" && is != was {
			t.Errorf("%s was released as %s, and is now %s: take a new number", number, was, is)
		}
		delete(fields, number)
	}
	for number, is := range fields {
		if testing.Verbose() {
			t.Logf("%s: %s", number, is)
		}
	}
}
