// Package footprint brings all of an object's memory into the processor's cache at once.
//
// A large simulation visits a node that has not run for tens of milliseconds, and finds none of it in the
// cache. Left alone, the node's code waits for one line after another. Asked for together, all of them
// arrive in the time of a few. This is only a hint: nothing is read or written, so a footprint that is
// out of date costs time and changes no result.
package footprint

import (
	"cmp"
	"reflect"
	"slices"

	"splay/internal/base/prefetch"
)

// Footprint is where an object lay when it was traced. The zero Footprint is empty.
type Footprint []block

type block struct{ from, until uintptr }

// Crowd is the fewest simulated nodes that are worth fetching. Fewer stay in the cache.
const Crowd = 300

const (
	line = 64 // bytes of cache
	// longestArray is in bytes. Of a longer one, a visit uses little, or else all in order, which the processor foresees.
	longestArray = 512
)

// Trace makes f the memory that some pointers lead to, through any further pointers and slices. It follows
// no map, interface or function, nor a field with the tag `footprint:"-"`, which marks what is shared or seldom used.
func (f *Footprint) Trace(roots ...any) {
	t := tracer{blocks: (*f)[:0]}
	for _, root := range roots {
		t.follow(reflect.ValueOf(root))
	}
	slices.SortFunc(t.blocks, func(a, b block) int { return cmp.Compare(a.from, b.from) })
	*f = t.blocks[:0]
	for _, b := range t.blocks {
		f.add(b)
	}
}

// add appends a block, as a part of the last one if it begins in or just after that.
func (f *Footprint) add(b block) {
	if last := len(*f) - 1; last >= 0 && (*f)[last].from <= b.from && b.from < (*f)[last].until+line {
		(*f)[last].until = max((*f)[last].until, b.until)
	} else if b.from < b.until {
		*f = append(*f, b)
	}
}

type tracer struct {
	blocks Footprint
	seen   []uintptr
}

// follow adds what a pointer or a slice leads to, unless that has been added already.
func (t *tracer) follow(v reflect.Value) {
	if v.IsNil() || slices.Contains(t.seen, v.Pointer()) {
		return
	}
	t.seen = append(t.seen, v.Pointer())
	switch element := v.Type().Elem(); {
	case v.Kind() == reflect.Pointer:
		t.add(v.Elem())
	case element.Kind() == reflect.Struct:
		for i := range v.Len() {
			t.add(v.Index(i))
		}
	default: // numbers, which may come to fill the room
		t.blocks.add(block{v.Pointer(), v.Pointer() + uintptr(v.Cap())*element.Size()})
	}
}

// add adds a variable, and what it leads to.
func (t *tracer) add(v reflect.Value) {
	switch kind, size := v.Kind(), v.Type().Size(); {
	case kind == reflect.Struct:
		for i := range v.NumField() {
			if field := v.Field(i); !leads(field) || v.Type().Field(i).Tag.Get("footprint") != "-" {
				t.add(field)
			}
		}
	case kind != reflect.Array || size <= longestArray:
		if t.blocks.add(block{v.UnsafeAddr(), v.UnsafeAddr() + size}); leads(v) {
			t.follow(v)
		}
	}
}

func leads(v reflect.Value) bool { return v.Kind() == reflect.Pointer || v.Kind() == reflect.Slice }

// Fetch asks for the memory, and does not wait for it.
func (f Footprint) Fetch() {
	for _, b := range f {
		prefetch.Range(b.from, b.until)
	}
}
