package state

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"splay/internal/base/site"
	"splay/internal/cluster/usage"
)

// storedField is a field as the encoding knows it: by the keys that lead to it, and by its kind.
type storedField struct {
	reflect.StructField
	owner      reflect.Type
	positional bool
	since      Version // the highest among it and the fields that hold it
	clock      string  // the tag of the outermost among them that has one
}

// storedFields returns every field of storedTypes, under a line such as "Command.10.1.4 int".
func storedFields() map[string]storedField {
	fields := map[string]storedField{}
	var walk func(path string, t reflect.Type, since Version, clock string)
	walk = func(path string, t reflect.Type, since Version, clock string) {
		blank, _ := t.FieldByName("_")
		positional, position := strings.Contains(blank.Tag.Get("cbor"), "toarray"), 0
		for f := range t.Fields() {
			key, _, _ := strings.Cut(f.Tag.Get("cbor"), ",")
			if !f.IsExported() || key == "-" {
				continue
			}
			if f.Anonymous && key == "" { // its fields are stored among its holder's
				walk(path, f.Type, since, cmp.Or(clock, f.Tag.Get("clock")))
				continue
			}
			if key = cmp.Or(key, f.Name); positional {
				key = fmt.Sprint("#", position)
				position++
			}
			var own Version
			_, _ = fmt.Sscanf(f.Tag.Get("since"), "%d", &own)
			inner, kind := f.Type, ""
			for ; slices.Contains([]reflect.Kind{reflect.Pointer, reflect.Slice, reflect.Array, reflect.Map}, inner.Kind()); inner = inner.Elem() {
				kind += inner.Kind().String() + " "
			}
			line := fmt.Sprintf("%s.%s %s%v", path, key, kind, inner.Kind())
			if other, taken := fields[line]; taken {
				panic(fmt.Sprintf("%v.%s has the key of %s", t, f.Name, other.Name))
			}
			fields[line] = storedField{f, t, positional, max(since, own), cmp.Or(clock, f.Tag.Get("clock"))}
			if inner.Kind() == reflect.Struct {
				walk(path+"."+key, inner, max(since, own), fields[line].clock)
			}
		}
	}
	for _, root := range storedTypes {
		name := root.Name()
		if root == reflect.TypeFor[usage.Row]() {
			name = "UsageRow" // as the last release called it
		}
		walk(name, root, V0, "")
	}
	return fields
}

// The file lists what the last release stores. A release that raises Newest writes it again, with -write.
func TestEveryFieldThatTheLastReleaseLacksWaitsForTheNewestVersion(t *testing.T) {
	const file = "testdata/released.fields"
	fields := storedFields()
	if *write {
		must(0, os.WriteFile(file, []byte(strings.Join(slices.Sorted(maps.Keys(fields)), "\n")+"\n"), 0o600))
	}
	released := map[string]bool{}
	for line := range strings.Lines(string(must(os.ReadFile(file)))) {
		line = strings.TrimSpace(line)
		if field, kept := fields[line]; !kept || field.since == Newest {
			t.Errorf("%q is on users' disks, and must keep its key, its kind and its version", line)
		}
		released[strings.Fields(line)[0]] = true
	}
	for line, f := range fields {
		path := strings.Fields(line)[0]
		holder := path[:strings.LastIndex(path, ".")]
		switch option := f.Tag.Get("cbor"); {
		case released[path], strings.Contains(holder, ".") && !released[holder]:
		case f.positional:
			t.Errorf("%v is stored as an array, so it cannot gain %s", f.owner, f.Name)
		case f.since != Newest:
			t.Errorf(`%v.%s is new, so it needs the tag since:"%d"`, f.owner, f.Name, Newest)
		case !strings.Contains(option, ",omitzero") && (f.Type.Kind() == reflect.Struct || !strings.Contains(option, ",omitempty")):
			t.Errorf("%v.%s is new, so it must be left out while it is zero", f.owner, f.Name)
		}
	}
}

func TestOnlyOptionalFieldsAreLeftOutForAnEarlierVersion(t *testing.T) {
	enrol := &Command{Enrol: &NodeSpec{Name: "n", Model: "H100", Hardware: site.Hardware{Peak: 700, SensorError: 0.05}}}
	if got := enrol.For(V0); got.Needs() != V0 || *got.Enrol != (NodeSpec{Name: "n", Hardware: site.Hardware{Peak: 700}}) {
		t.Errorf("for V0 it is %+v", got.Enrol)
	}
	if enrol.Needs() != V1 || *enrol.For(V1).Enrol != *enrol.Enrol || enrol.Enrol.Model == "" {
		t.Errorf("the original is now %+v", enrol.Enrol)
	}
	for _, c := range []Command{
		{Submit: &Submit{Spec: Spec{Shape: Even, Nodes: 2}}}, {Submit: &Submit{Spec: Spec{PowerPriority: new(int32(1))}}},
		{ReleaseQueue: &ReleaseQueue{}}, {Returns: []site.NodeID{1}}, {Upgrade: V2},
	} {
		if c.For(V0).Needs() == V0 {
			t.Errorf("%+v would be sent to V0", c)
		}
	}
	if empty := (Command{Returns: []site.NodeID{}}); empty.Needs() != V0 {
		t.Error("an empty list, which is not stored, needs a version")
	}
}

func TestTheVersionRisesWithTheLogAndOutlastsASnapshot(t *testing.T) {
	r := history(t)
	even := submission(1)
	even.Submit.Spec.Shape = Even
	for _, step := range []struct {
		command Command
		want    Version
	}{{submission(1), V0}, {even, V1}, {Command{Upgrade: V2}, V2}, {submission(1), V2}, {Command{Upgrade: V3}, V3}} {
		r.ok(step.command)
		snapshot := r.Encode()
		if got := must(Decode(snapshot)).Version(); r.Version() != step.want || got != step.want || Version(snapshot[0]) != max(V1, step.want) {
			t.Errorf("version %d is stored in format %d and read as %d, want %d", r.Version(), snapshot[0], got, step.want)
		}
	}
}

func TestALaterReleasesDataIsRefusedByName(t *testing.T) {
	snapshot := history(t).Encode()
	snapshot[0] = byte(Newest + 1)
	_, ofSnapshot := Decode(snapshot)
	_, ofCommand := DecodeCommand((&Command{Upgrade: Newest + 1}).Encode())
	for _, err := range []error{ofSnapshot, ofCommand} {
		if later, named := errors.AsType[*TooNewError](err); !named || later.Stored != Newest+1 {
			t.Errorf("got %v", err)
		}
	}
}
