package client

import (
	"fmt"
	"unicode/utf8"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"

	pb "splay/api/splayv1"
)

// checkText refuses a request with text that is not UTF-8, which the API cannot carry.
// The error names the field and shows the text, unless that may be a secret.
func checkText(request proto.Message) error {
	_, secret := request.(*pb.SetSecretRequest)
	return protorange.Range(request.ProtoReflect(), func(at protopath.Values) error {
		step, value := at.Index(-1).Step, at.Index(-1).Value
		text, _ := value.Interface().(string)
		keyed := step.Kind() == protopath.MapIndexStep
		if utf8.ValidString(text) && (!keyed || utf8.ValidString(step.MapIndex().String())) {
			return nil
		}
		what := at.Path[1:].String()[1:]
		if !keyed && !secret { // a job's environment is a map
			what += fmt.Sprintf(": %.200q", text)
		}
		return &Error{Code: connect.CodeInvalidArgument, Message: what + " is not valid UTF-8; rename it, or convert it to UTF-8"}
	})
}
