package client

import (
	_ "embed"
	"slices"
	"strings"
	"sync"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// A controller passes over a field that it does not know in a binary request, and refuses one in JSON.
// So a request goes as JSON if a controller that has not been upgraded would take it for another.

// releasedList has the full name of each field and each enum's value that the last release's requests can hold.
// tools/apitypes writes it from that release's schema, and .ci/upgrade checks that it did.
//
//go:embed released.txt
var releasedList string

var released = sync.OnceValue(func() map[protoreflect.FullName]bool {
	names := map[protoreflect.FullName]bool{}
	for name := range strings.FieldsSeq(releasedList) {
		names[protoreflect.FullName(name)] = true
	}
	return names
})

// ignorable has the new fields without which the last release still serves a request rightly. Agents are upgraded
// before the controllers, so every new field of a node's request must be here, or the node would be shut out meanwhile.
var ignorable = map[protoreflect.FullName]bool{
	"splay.v1.RequeueJobRequest.own":        true, // That release never sends a second signal.
	"splay.v1.SubmitRequest.earlier_begins": true, // That release refuses the repeat, as it always did.
}

// needsUpgrade reports whether a request sets a field or a value that the last release lacks, and that it must not pass over.
// Without its image, say, a job would run on the bare node.
func needsUpgrade(request any) bool {
	needs := false
	_ = protorange.Range(request.(proto.Message).ProtoReflect(), func(at protopath.Values) error {
		field := lastField(at.Path)
		switch {
		case field == nil || slices.ContainsFunc(at.Path, isIgnorable):
		case !released()[field.FullName()] || isNewValue(field, at.Index(-1).Value):
			needs = true
			return protorange.Terminate
		}
		return nil
	})
	return needs
}

func isIgnorable(step protopath.Step) bool {
	return step.Kind() == protopath.FieldAccessStep && ignorable[step.FieldDescriptor().FullName()]
}

// lastField returns the field that a path ends in, or in whose list or map it ends. It is nil for the request itself.
func lastField(path protopath.Path) protoreflect.FieldDescriptor {
	for _, step := range slices.Backward(path) {
		if step.Kind() == protopath.FieldAccessStep {
			return step.FieldDescriptor()
		}
	}
	return nil
}

// isNewValue reports whether a field's value, or one item of it, is of an enum and is not in the last release.
func isNewValue(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
	number, isEnum := value.Interface().(protoreflect.EnumNumber)
	if !isEnum {
		return false
	}
	if field.IsMap() {
		field = field.MapValue()
	}
	named := field.Enum().Values().ByNumber(number)
	return named != nil && !released()[named.FullName()]
}

// awaitUpgrade makes the refusal of an unknown field or value a temporary one, so that the other controllers are asked.
func (e *Error) awaitUpgrade(address string) {
	unknown := strings.Contains(e.Message, "unknown field") || strings.Contains(e.Message, "invalid value for enum")
	if e.Code == connect.CodeInvalidArgument && unknown {
		e.Code, e.Message = connect.CodeUnavailable, "this request must wait until every controller has been upgraded, and "+address+" has not"
	}
}
