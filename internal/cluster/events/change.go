package events

import (
	"fmt"
	"reflect"
	"strconv"
	"strings"
	"time"

	"splay/internal/base/site"
)

// MaxChanges bounds the settings that one event lists, and maxValueBytes each of their values.
const (
	MaxChanges    = 256
	maxValueBytes = 1024
)

// Change is a setting's value before and after an event. An empty value is none.
type Change struct {
	_ struct{} `cbor:",toarray"`
	// Of names the part that has the setting, such as a rack, if the event has many.
	Of string
	// Field ends in the value's unit, as the API's fields do: _w for watts and _s for seconds.
	Field    string
	Old, New string
}

// Settings are the values of some settings at one time. Each is in the New of its entry.
type Settings []Change

// Add enters a setting, unless its value is zero. A pointer counts as what it points to, even if that is zero.
func (s *Settings) Add(of, field string, value any) {
	v := reflect.ValueOf(value)
	if v.IsZero() {
		return
	}
	var text string
	switch value := reflect.Indirect(v).Interface().(type) {
	case site.Watts:
		text = strconv.FormatInt(int64(value), 10)
	case time.Duration:
		text = strconv.FormatFloat(value.Seconds(), 'f', -1, 64)
	case site.Time:
		text = time.Unix(0, int64(value)).UTC().Format(time.RFC3339)
	default:
		text = fmt.Sprint(value)
	}
	*s = append(*s, Change{Of: of, Field: field, New: text})
}

// AddSurge enters the two parts of a rating.
func (s *Settings) AddSurge(of, field string, surge site.Surge) {
	s.Add(of, field+"_ratio", surge.Ratio)
	s.Add(of, field+"_s", surge.Duration)
}

// Compare gives the event the settings that differ, and reports whether any does.
func (e *Event) Compare(before, after Settings) bool {
	type name struct{ of, field string }
	was := make(map[name]string, len(before))
	for _, s := range before {
		was[name{s.Of, s.Field}] = s.New
	}
	kept := make(map[name]bool, len(after))
	for _, s := range after {
		kept[name{s.Of, s.Field}] = true
		s.Old = was[name{s.Of, s.Field}]
		e.addChange(s)
	}
	for _, s := range before {
		if !kept[name{s.Of, s.Field}] {
			e.addChange(Change{Of: s.Of, Field: s.Field, Old: s.New})
		}
	}
	return len(e.Changes) > 0
}

func (e *Event) addChange(c Change) {
	switch {
	case c.Old == c.New:
	case len(e.Changes) == MaxChanges:
		e.Omitted++
	default:
		c.Old, c.New = shortened(c.Old), shortened(c.New)
		e.Changes = append(e.Changes, c)
	}
}

func shortened(value string) string {
	if len(value) <= maxValueBytes {
		return value
	}
	return strings.ToValidUTF8(value[:maxValueBytes], "") + "…"
}
