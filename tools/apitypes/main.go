// Command apitypes writes the API's JSON as the types of another language, so that the dashboard and
// the Python client follow the schema itself. The file's name, which ends in .ts or .py, says which.
// A file that ends in .txt gets the names that requests can hold, which the Go client keeps of the last release.
package main

import (
	"log"
	"os"
	"path/filepath"

	"google.golang.org/protobuf/reflect/protoreflect"

	pb "splay/api/splayv1"
)

var languages = map[string]func([]protoreflect.MethodDescriptor) string{".ts": typeScript, ".py": python, ".txt": requestNames}

func main() {
	if len(os.Args) < 2 {
		log.Fatal("usage: apitypes FILE...")
	}
	calls := all(pb.File_splay_v1_splay_proto.Services().Get(0).Methods())
	for _, path := range os.Args[1:] {
		write := languages[filepath.Ext(path)]
		if write == nil {
			log.Fatal("each file's name must end in .ts, .py or .txt")
		}
		if err := os.WriteFile(path, []byte(write(calls)), 0o644); err != nil {
			log.Fatal(err)
		}
	}
}

// list is one of protoreflect's lists of descriptors.
type list[T any] interface {
	Len() int
	Get(int) T
}

func all[T any](descriptors list[T]) []T {
	items := make([]T, descriptors.Len())
	for i := range items {
		items[i] = descriptors.Get(i)
	}
	return items
}

// messagesOf returns each message that the calls send or receive as a JSON object, once.
func messagesOf(calls []protoreflect.MethodDescriptor) (messages []protoreflect.MessageDescriptor) {
	var queue []protoreflect.MessageDescriptor
	for _, call := range calls {
		queue = append(queue, call.Input(), call.Output())
	}
	seen := map[protoreflect.Name]bool{}
	for ; len(queue) > 0; queue = queue[1:] {
		message := queue[0]
		if seen[message.Name()] || isTime(message) {
			continue
		}
		seen[message.Name()] = true
		messages = append(messages, message)
		for _, field := range all(message.Fields()) {
			if field.IsMap() {
				field = field.MapValue()
			}
			if inner := field.Message(); inner != nil {
				queue = append(queue, inner)
			}
		}
	}
	return messages
}

// isTime reports whether JSON has the message as a string in the form of RFC 3339.
func isTime(message protoreflect.MessageDescriptor) bool {
	return message.FullName() == "google.protobuf.Timestamp"
}
