package footprint

import (
	"reflect"
	"slices"
	"testing"
)

type page [40]int64

type object struct {
	self     *object
	children []object
	numbers  []int64
	own      *page
	shared   *page `footprint:"-"`
	behind   any
	long     [100]int64
	last     int64
}

func (f Footprint) has(pointer any) bool {
	at := reflect.ValueOf(pointer).Pointer()
	return slices.ContainsFunc(f, func(b block) bool { return b.from <= at && at < b.until })
}

func TestTraceFindsWhatAnObjectOwns(t *testing.T) {
	behind := new(page)
	o := &object{children: []object{{own: new(page)}}, numbers: make([]int64, 200), shared: new(page), behind: behind}
	o.self = o
	var f Footprint
	f.Trace(o, (*object)(nil))
	for i, owned := range []any{&o.self, &o.last, &o.numbers[199], &o.children[0].last, &o.children[0].own[39]} {
		if !f.has(owned) {
			t.Errorf("part %d is left out", i)
		}
	}
	for i, other := range []any{&o.shared[20], &behind[20], &o.long[50]} {
		if f.has(other) {
			t.Errorf("part %d is taken in", i)
		}
	}
	f.Fetch()
	if f.Trace(behind); f.has(&o.numbers[100]) {
		t.Error("a second trace keeps the first")
	}
}
