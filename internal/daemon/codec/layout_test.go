package codec_test

import (
	"flag"
	"fmt"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"splay/internal/daemon/datagram"
	"splay/internal/power/allocator"
	"splay/internal/power/wire"
)

var update = flag.Bool("update", false, "rewrite testdata/layout.txt")

// layout adds a line for each field that a type holds, however deep.
func layout(lines []string, t reflect.Type) []string {
	switch t.Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Array, reflect.Map:
		return layout(lines, t.Elem())
	case reflect.Struct:
		for field := range t.Fields() {
			lines = layout(append(lines, fmt.Sprintf("%v %02d %s %v", t, field.Index[0], field.Name, field.Type)), field.Type)
		}
	default:
	}
	return lines
}

// Machines that run different releases would silently misread a field that has moved.
func TestNoFieldBetweenMachinesHasMoved(t *testing.T) {
	const path = "testdata/layout.txt"
	var lines []string
	for _, message := range []any{datagram.RequestBody{}, datagram.ReplyBody{}, wire.Telemetry{}, allocator.Message{}} {
		lines = layout(lines, reflect.TypeOf(message))
	}
	lines = slices.Compact(slices.Sorted(slices.Values(lines)))
	if *update {
		if err := os.WriteFile(path, []byte(strings.Join(lines, "\n")+"\n"), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	released, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(released)) {
		if line = strings.TrimSpace(line); !slices.Contains(lines, line) {
			t.Errorf("%q has changed: add fields at the end, or raise the datagram's version and run this test with -update", line)
		}
	}
}
