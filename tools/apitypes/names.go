package main

import (
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"
)

// requestNames lists the full name of each field and each enum's value that the calls' requests can hold, however deep.
func requestNames(calls []protoreflect.MethodDescriptor) string {
	names := map[string]bool{}
	var walk func(protoreflect.MessageDescriptor)
	walk = func(message protoreflect.MessageDescriptor) {
		for _, field := range all(message.Fields()) {
			if names[string(field.FullName())] {
				continue
			}
			names[string(field.FullName())] = true
			if field.IsMap() {
				field = field.MapValue()
			}
			if enum := field.Enum(); enum != nil {
				for _, value := range all(enum.Values()) {
					names[string(value.FullName())] = true
				}
			}
			if inner := field.Message(); inner != nil {
				walk(inner)
			}
		}
	}
	for _, call := range calls {
		walk(call.Input())
	}
	return strings.Join(slices.Sorted(maps.Keys(names)), "\n") + "\n"
}
