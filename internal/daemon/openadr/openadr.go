// Package openadr reads an event of OpenADR 3.0 or 3.1 as an order to curtail. It is no client of a utility's server:
// something else fetches the event, decides that it is meant for this site, and reports back.
//
// Only IMPORT_CAPACITY_LIMIT states a bound on the draw, so other payloads are passed over. The rules for the
// intervals' times are those of section 7.3 of the OpenADR 3.1 User Guide.
package openadr

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
	"unicode"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

const limitType = "IMPORT_CAPACITY_LIMIT"

// operations are those of a notification in OpenADR 3.0 and 3.1.
var operations = []string{"CREATE", "READ", "UPDATE", "DELETE", "GET", "POST", "PUT"}

type event struct {
	ID          string `json:"id"`
	ObjectType  string `json:"objectType"`
	Name        string `json:"eventName"`
	Created     string `json:"createdDateTime"`
	Modified    string `json:"modificationDateTime"`
	Duration    string `json:"duration"`
	Period      period `json:"intervalPeriod"`
	Descriptors []struct {
		Type  string `json:"payloadType"`
		Units string `json:"units"`
	} `json:"payloadDescriptors"`
	Intervals []interval `json:"intervals"`

	// A notification has these instead.
	Operation string `json:"operation"`
	Object    *event `json:"object"`
}

type period struct {
	Start    string `json:"start"`
	Duration string `json:"duration"`
}

type interval struct {
	Period   period `json:"intervalPeriod"`
	Payloads []struct {
		Type   string `json:"type"`
		Values []any  `json:"values"`
	} `json:"payloads"`
}

// stretch is a limit for some time. It has no watts if its interval states no limit.
type stretch struct {
	watts    site.Watts
	from, to time.Time
	// monthly says that its length depends on its start.
	monthly bool
}

// Order returns the order that an event, or a notification of one, amounts to. A later revision of the event replaces
// it, and one that is deleted or cancelled ends it.
func Order(text []byte) (*state.Curtail, error) {
	var whole event
	if err := json.Unmarshal(bytes.TrimPrefix(text, []byte("\ufeff")), &whole); err != nil {
		return nil, fmt.Errorf("it is not the JSON of one event: %w", err)
	}
	e := cmp.Or(whole.Object, &whole)
	for _, kind := range []string{whole.ObjectType, e.ObjectType} {
		if kind != "" && kind != "EVENT" {
			return nil, fmt.Errorf("objectType: %.40q is not EVENT", kind)
		}
	}
	if (whole.Object != nil || whole.Operation != "") && !slices.Contains(operations, whole.Operation) {
		return nil, fmt.Errorf("operation: %.40q is none of %s", whole.Operation, strings.Join(operations, ", "))
	}
	if whole.Operation == "DELETE" && e.ID == "" {
		return nil, errors.New("object.id: a DELETE needs that of the event")
	}
	order := &state.Curtail{Key: e.key(text), Reason: oneLine(e.Name, state.MaxTextBytes), Revision: 1}
	modified, err := date("modificationDateTime", e.Modified)
	if e.Modified == "" {
		modified, err = date("createdDateTime", e.Created)
	}
	if err != nil {
		return nil, err
	}
	if !modified.IsZero() {
		order.Revision = modified.UnixNano()
	}
	if whole.Operation == "DELETE" {
		order.Revision++
		if e.Modified == "" { // it ends whichever revision stands
			order.Revision = math.MaxInt64
		}
		return order, nil
	}
	if cancelled, err := e.cancelled(); cancelled || err != nil {
		return order, err
	}
	order.Intervals, err = e.intervals()
	return order, err
}

// key names the event by its id. One that has none, or one that could not be stored, is named by a hash.
func (e *event) key(text []byte) string {
	const prefix = "openadr/"
	if key := prefix + e.ID; e.ID != "" && key == oneLine(key, 2*state.MaxNameBytes) {
		return key
	}
	return fmt.Sprintf("%s%x", prefix, sha256.Sum256([]byte(cmp.Or(e.ID, string(text)))))
}

// oneLine makes a free text one that the controllers take.
func oneLine(text string, most int) string {
	text = strings.Map(func(r rune) rune {
		if unicode.IsControl(r) {
			return ' '
		}
		return r
	}, text)
	return strings.ToValidUTF8(text[:min(len(text), most)], "")
}

// cancelled reports whether the event starts at the beginning of time and has no length, as in section 7.9 of the guide.
// That does not say whether the length is the event's own or its period's, so either counts.
func (e *event) cancelled() (bool, error) {
	undated := strings.HasPrefix(e.Period.Start, beginningOfTime)
	if each, _ := readSpan("", e.Period.Duration); undated && each.endless && isZero(e.Duration) {
		return false, errors.New("duration: its zero cancels the event, but intervalPeriod starts it now with no end; leave one of them out")
	}
	return undated && isZero(e.Duration) || isZero(e.Period.Duration) && (undated || len(e.Intervals) == 0), nil
}

func (e *event) intervals() (intervals []state.Interval, err error) {
	for _, descriptor := range e.Descriptors {
		if descriptor.Type == limitType && descriptor.Units != "" && !strings.EqualFold(descriptor.Units, "KW") {
			return nil, fmt.Errorf("payloadDescriptors: the units of %s are %.40q, and only KW is known", limitType, descriptor.Units)
		}
	}
	stretches, err := e.stretches()
	if err != nil {
		return nil, err
	}
	if !slices.ContainsFunc(stretches, func(s stretch) bool { return s.watts > 0 }) {
		return nil, fmt.Errorf("intervals: none has a payload of the type %s, and no other states a bound on the draw", limitType)
	}
	stretches, err = e.repeat(stretches)
	if err != nil {
		return nil, err
	}
	for _, s := range merged(stretches) {
		next, err := s.interval(stretches[0].from.Equal(now))
		if err != nil {
			return nil, err
		}
		intervals = append(intervals, next)
	}
	return intervals, nil
}

// interval returns a stretch of an event that starts now, or on a date.
func (s stretch) interval(undated bool) (state.Interval, error) {
	interval := state.Interval{Watts: s.watts, By: site.Time(s.from.UnixNano())}
	if undated {
		interval = state.Interval{Watts: s.watts, In: s.from.Sub(now)}
	}
	switch length := s.to.Sub(s.from); {
	case s.to.Equal(never):
	case length <= state.MaxAhead:
		interval.For = length
	case undated:
		return interval, errors.New("duration: one of over a year needs a start that is a date, unless it is P9999Y")
	default:
		interval.Until = site.Time(s.to.UnixNano())
	}
	return interval, nil
}

// stretches returns one for each value of each interval.
func (e *event) stretches() (stretches []stretch, _ error) {
	from, err := date("intervalPeriod.start", e.Period.Start)
	if err != nil || len(e.Intervals) == 0 {
		return nil, err
	}
	if e.Period.Start == "" && e.Intervals[0].Period.Start == "" {
		return nil, errors.New("intervalPeriod.start: neither the event nor its first interval has one")
	}
	from = cmp.Or(from, now)
	for i := range e.Intervals {
		own, err := e.Intervals[i].stretches(from, e.Period.Duration)
		if err != nil {
			return nil, fmt.Errorf("intervals[%d].%w", i, err)
		}
		if i > 0 && stretches[0].from.Equal(now) && !own[0].from.Equal(from) {
			return nil, fmt.Errorf("intervals[%d].intervalPeriod.start: it is a date, and the event starts now", i)
		}
		stretches = append(stretches, own...)
		from = own[len(own)-1].to
	}
	if stretches[0].to.Equal(now) && from.After(now) {
		return nil, errors.New("intervals[0].intervalPeriod: it is that of a cancellation, but later intervals would start now")
	}
	return stretches, nil
}

// stretches returns the limits that share the interval equally, given the start and the length that it has by default.
func (i *interval) stretches(from time.Time, length string) (stretches []stretch, _ error) {
	const field = "intervalPeriod.duration"
	start, undated := date("intervalPeriod.start", i.Period.Start)
	own, unread := readSpan(field, cmp.Or(i.Period.Duration, length))
	limits, wrong := i.limits()
	if err := cmp.Or(undated, unread, wrong); err != nil {
		return nil, err
	}
	from = cmp.Or(start, from)
	end, err := own.from(field, from)
	each := end.Sub(from) / time.Duration(len(limits))
	for n, watts := range limits {
		to := from.Add(each)
		if own.endless || n == len(limits)-1 {
			to = end
		}
		stretches = append(stretches, stretch{watts, from, to, own.months > 0})
		from = to
	}
	return stretches, err
}

// limits returns the interval's values, or a 0 if it has none.
func (i *interval) limits() (limits []site.Watts, _ error) {
	for _, payload := range i.Payloads {
		if payload.Type != limitType {
			continue
		}
		if len(limits) > 0 || len(payload.Values) == 0 {
			return nil, fmt.Errorf("payloads: %s must come once, with at least one value", limitType)
		}
		for _, value := range payload.Values {
			kilowatts, numeric := value.(float64)
			if !numeric || kilowatts < 0 || 1000*kilowatts >= state.NoCap {
				return nil, fmt.Errorf("payloads: %.40q is not a JSON number of kilowatts from 0 to 10 TW", fmt.Sprint(value))
			}
			limits = append(limits, max(site.Watts(math.Round(1000*kilowatts)), 1))
		}
	}
	if len(limits) == 0 {
		limits = []site.Watts{0}
	}
	return limits, nil
}

// repeat applies the event's own duration, which cuts its intervals short or goes round them again. The standard's default is none.
func (e *event) repeat(once []stretch) (all []stretch, err error) {
	total, err := readSpan("duration", cmp.Or(e.Duration, "PT0S"))
	start := slices.MinFunc(once, func(a, b stretch) int { return a.from.Compare(b.from) }).from
	round := slices.MaxFunc(once, func(a, b stretch) int { return a.to.Compare(b.to) }).to.Sub(start)
	if err != nil || total == (span{}) || round <= 0 {
		return once, err
	}
	end, err := total.from("duration", start)
	switch length := end.Sub(start); {
	case err != nil:
		return nil, err
	case len(once) == 1:
		return []stretch{{watts: once[0].watts, from: start, to: end}}, nil
	case length/round > state.MaxIntervals:
		return nil, fmt.Errorf("duration: it repeats the intervals more than %d times", state.MaxIntervals)
	case length > round && slices.ContainsFunc(once, func(s stretch) bool { return s.monthly }):
		return nil, errors.New("duration: it repeats intervals of months, which differ in length")
	}
	for begins := start; begins.Before(end); begins = begins.Add(round) {
		shift := begins.Sub(start)
		for _, s := range once {
			all = append(all, stretch{watts: s.watts, from: s.from.Add(shift), to: earlier(s.to.Add(shift), end)})
		}
	}
	return all, nil
}

// merged leaves out the stretches that bound nothing, and joins neighbours of one limit.
func merged(stretches []stretch) (joined []stretch) {
	for _, s := range stretches {
		switch last := len(joined) - 1; {
		case s.watts == 0 || !s.to.After(s.from):
		case last >= 0 && joined[last].watts == s.watts && joined[last].to.Equal(s.from):
			joined[last].to = s.to
		default:
			joined = append(joined, s)
		}
	}
	return joined
}
