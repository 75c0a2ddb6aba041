package state

import (
	"cmp"
	"reflect"
	"slices"
	"time"

	"splay/internal/base/site"
)

// Each stored date says in a tag what a [ClockStep] does to it, and a test refuses one that does not.
// A tag on a struct or a slice holds for all the dates inside.
//
//	clock:"moves"  it is compared with the present, so it moves by the step, and keeps its distance from the present
//	clock:"stays"  it only records what the clock then read
//	clock:"own"    the step has a rule for it, as for a date that a person gave
//
// A finished job is only a record, so none of its dates moves.

// stepJobs moves the dates of the jobs that have yet to finish. before are the curtailments as they were before the step.
func (s *State) stepJobs(r *ClockStep, before []Curtailment) {
	sheddings := s.sheddingMoves(r, before)
	for _, job := range slices.Collect(s.Jobs(Queued, Running, Stopping)) {
		next, moved := job.stepped(r)
		if job.State.Placed() && job.Shedding.At != 0 {
			next.Shedding = job.Shedding.moved(sheddings[job.Shedding.For])
			s.markTasks(job, next.Shedding)
			moved = true
		}
		if moved {
			s.putJob(job, &next)
		}
	}
}

// stepped returns a copy of the job with its dates moved, but for its Shedding, and reports whether any has moved.
func (j *Job) stepped(r *ClockStep) (next Job, moved bool) {
	next = *j
	part := r.since(j.Submitted)
	billedByNewClock := r.GivenBy != 0 && j.AttemptNumber > 0
	if part == nil || billedByNewClock {
		return next, false
	}
	moveDates(&next, part.Most)
	if j.State.Placed() && j.TimeLimit > 0 { // The leader's [Command.Skip] follows, and must not count the step a second time.
		next.Skipped -= part.Most
	}
	if begins := j.EarliestStart(); j.AttemptNumber == 0 && begins != 0 {
		_, late := part.moves(j.Begin != 0 && j.ClockMoved.Abs() <= MostDoubt)
		next.ClockMoved += begins.Add(late).Sub(next.EarliestStart()) // A delay has moved with the submission already.
	}
	return next, part.Most != 0 || next.ClockMoved != j.ClockMoved
}

// sheddingMoves returns how far a [Shedding] moves, by its For. That is as far as the start of its curtailment has moved.
func (s *State) sheddingMoves(r *ClockStep, before []Curtailment) map[uint64]time.Duration {
	moves := map[uint64]time.Duration{}
	if r.GivenBy == 0 {
		moves[0] = r.Most
	}
	for i, c := range s.head.Curtailments {
		moves[c.ID] = c.Course.By.Sub(before[i].Course.By)
	}
	return moves
}

func (s Shedding) moved(by time.Duration) Shedding {
	return Shedding{At: movedDate(s.At, by), KillAt: movedDate(s.KillAt, by), For: s.For}
}

// stepOtherRecords moves the dates of the tokens, the nodes, the users and the head.
func (s *State) stepOtherRecords(r *ClockStep) {
	for _, token := range s.tokens.Values() {
		if part := r.since(token.Issued); part != nil && moveDates(&token, part.Most) {
			s.tokens.Set(token.ID, token)
		}
	}
	if r.GivenBy != 0 { // The rest have been kept by the new clock for a while, and nothing shows which clock set each date.
		return
	}
	for _, node := range s.nodes.Values() {
		if next := *node; moveDates(&next, r.Most) {
			s.putNode(node, &next)
		}
	}
	for _, user := range s.users.Values() {
		if moveDates(&user, r.Most) {
			s.users.Set(user.Name, user)
		}
	}
	moveDates(&s.head, r.Most)
}

// movedDate keeps 0, which is no date, apart from every date.
func movedDate(date site.Time, by time.Duration) site.Time {
	if date == 0 {
		return 0
	}
	return max(date.Add(by), 1)
}

// moveDates moves each date that is tagged so in a record, which is a pointer to one of storedTypes, and reports whether
// it has any. The record may share memory with the one that it was copied from, so slices and pointers are replaced.
func moveDates(record any, by time.Duration) bool {
	value := reflect.ValueOf(record).Elem()
	return by != 0 && moveDatesIn(value, movingFields[value.Type()], by)
}

// movingField is a field of a stored struct that is a date which moves, or that holds one.
type movingField struct {
	index int
	inner []movingField
}

var movingFields = func() map[reflect.Type][]movingField {
	byType := map[reflect.Type][]movingField{}
	for _, root := range storedTypes {
		byType[root] = findMoving(root, "")
	}
	return byType
}()

// findMoving takes the tag of the field that holds t, if that has one.
func findMoving(t reflect.Type, rule string) (fields []movingField) {
	t = elementOf(t)
	if t.Kind() != reflect.Struct {
		return nil
	}
	for f := range t.Fields() {
		own := cmp.Or(rule, f.Tag.Get("clock"))
		inner := findMoving(f.Type, own)
		if inner != nil || own == "moves" && elementOf(f.Type) == reflect.TypeFor[site.Time]() {
			fields = append(fields, movingField{index: f.Index[0], inner: inner})
		}
	}
	return fields
}

// elementOf returns what a pointer or a slice holds, however deep. A map cannot hold a date that moves.
func elementOf(t reflect.Type) reflect.Type {
	for t.Kind() == reflect.Pointer || t.Kind() == reflect.Slice {
		t = t.Elem()
	}
	return t
}

func moveDatesIn(value reflect.Value, fields []movingField, by time.Duration) (moved bool) {
	if value.IsZero() {
		return false
	}
	switch value.Kind() {
	case reflect.Pointer:
		own := reflect.New(value.Type().Elem())
		own.Elem().Set(value.Elem())
		value.Set(own)
		return moveDatesIn(own.Elem(), fields, by)
	case reflect.Slice:
		value.Set(reflect.AppendSlice(value.Slice3(0, 0, 0), value))
		for i := range value.Len() {
			moved = moveDatesIn(value.Index(i), fields, by) || moved
		}
	case reflect.Struct:
		for _, field := range fields {
			moved = moveDatesIn(value.Field(field.index), field.inner, by) || moved
		}
	default:
		value.SetInt(int64(movedDate(site.Time(value.Int()), by)))
		moved = true
	}
	return moved
}
