package state

import (
	"fmt"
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

func TestAnothersJobsDoNotFreeAUsersKey(t *testing.T) {
	r := newRig(t, 1)
	mine := submission(1)
	mine.Submit.Key = "mine"
	first := r.ok(mine).Job
	r.ok(Command{Cancel: &Cancel{Job: first}})
	for i := range KeepRecords + KeepOutcomes + KeepJobKeys {
		result, _ := r.Apply(&Command{Submit: &Submit{Key: fmt.Sprint(i), Spec: Spec{User: "bob", Accelerators: 1}}})
		r.Apply(&Command{Cancel: &Cancel{Job: result.Job}})
	}
	r.State = must(Decode(r.Encode()))
	if again := r.ok(mine); !r.Forgotten(first) || again.Job != first || !again.Duplicate {
		t.Errorf("the key of job %d gave %+v", first, again)
	}
	mine.Submit.Spec.Accelerators++
	r.refuses(mine, Conflict, "a different job")
	if r.submittedAs("bob", "0") != nil || r.submittedAs("bob", "1") == nil {
		t.Error("room should be made by bob's oldest key, and by it alone")
	}
}
