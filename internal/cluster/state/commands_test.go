package state

import (
	"reflect"
	"slices"
	"strings"
	"testing"
)

// ofControllers are the commands that only the controllers make, from what they know themselves. No caller's text is
// in them, and none takes a ticket.
var ofControllers = strings.Fields(`Fit SetRaises SetShareWeights LendRoom Curb Election Contact Note Reform ClockDoubt JudgeUnstartable
	JudgeHangs ReplacePanels ConfirmPanel SpareDarkLimits ClockStep Admission Recovery`)

// eachCallersCommand visits a command of each kind that stands alone, unless it is listed above. A new kind is so
// tested from the day that it is added.
func eachCallersCommand(visit func(name string, c *Command, body reflect.Value)) {
	for field := range reflect.TypeFor[Command]().Fields() {
		standsAlone := field.Type.Kind() == reflect.Pointer && field.Type.Elem().Kind() == reflect.Struct && field.Name != "CancelsNext"
		if standsAlone && !slices.Contains(ofControllers, field.Name) {
			c, body := &Command{By: "ada"}, reflect.New(field.Type.Elem())
			reflect.ValueOf(c).Elem().FieldByIndex(field.Index).Set(body)
			visit(field.Name, c, body.Elem())
		}
	}
}

// A command with no subject of its own is kept only from being applied twice. A late copy of it could undo a later change.
func TestEveryCallersCommandHasASubjectOrSaysWhyNot(t *testing.T) {
	undoNothing := []string{"SignalJob", "RequeueJob"} // They set nothing that a later change could have set otherwise.
	s := New(DefaultLeast)
	none := s.reachOf(&Command{By: "ada"})
	eachCallersCommand(func(name string, c *Command, _ reflect.Value) {
		hasNone := c.NeedsTicket(Newest) && reflect.DeepEqual(s.reachOf(c), none)
		if hasNone != slices.Contains(undoNothing, name) {
			t.Errorf("Command.%s needs a case in NeedsTicket or reachOf, or else a place in this test's list", name)
		}
	})
}

func TestNoCallersCommandBringsUnboundedTextIntoTheLog(t *testing.T) {
	long := strings.Repeat("x", 2<<20)
	eachCallersCommand(func(name string, c *Command, body reflect.Value) {
		for field, value := range body.Fields() {
			if field.Type == reflect.TypeFor[*string]() {
				value.Set(reflect.New(field.Type.Elem()))
			}
			text := reflect.Indirect(value)
			if text.Kind() != reflect.String {
				continue
			}
			text.SetString(long)
			if c.CheckNew() == nil {
				t.Errorf("%s.%s may be of any length", name, field.Name)
			}
			value.SetZero()
		}
	})
}
