package api_test

import (
	"bytes"
	"math"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/dynamicpb"

	pb "splay/api/splayv1"
	"splay/client"
	"splay/internal/base/auth"
)

func oneOf[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

// wild returns a message with most fields set, each to a plain or an extreme value.
func wild(random *rand.Rand, of protoreflect.MessageDescriptor) protoreflect.Message {
	m := dynamicpb.NewMessage(of)
	for i := range of.Fields().Len() {
		switch field := of.Fields().Get(i); {
		case random.IntN(3) == 0:
		case field.IsMap():
			m.Mutable(field).Map().Set(wildValue(random, field.MapKey()).MapKey(), wildValue(random, field.MapValue()))
		case field.IsList():
			m.Mutable(field).List().Append(wildValue(random, field))
		default:
			m.Set(field, wildValue(random, field))
		}
	}
	return m
}

func wildValue(random *rand.Rand, field protoreflect.FieldDescriptor) protoreflect.Value {
	return protoreflect.ValueOf(map[protoreflect.Kind]func() any{
		protoreflect.MessageKind: func() any { return wild(random, field.Message()) },
		protoreflect.BoolKind:    func() any { return true },
		protoreflect.BytesKind:   func() any { return oneOf(random, []byte{0}, []byte{0xff, 0xff}) },
		protoreflect.EnumKind:    func() any { return oneOf[protoreflect.EnumNumber](random, -1, 1, 2, 257) },
		protoreflect.Int32Kind:   func() any { return oneOf[int32](random, math.MinInt32, 1, math.MaxInt32) },
		protoreflect.Uint32Kind:  func() any { return oneOf[uint32](random, 1, 2, 8, 1023, 65536, math.MaxUint32) },
		protoreflect.Uint64Kind:  func() any { return oneOf[uint64](random, 1, 5, 6, math.MaxUint64) },
		protoreflect.Int64Kind:   func() any { return oneOf[int64](random, math.MinInt64, 700, math.MaxInt64) },
		protoreflect.DoubleKind:  func() any { return oneOf(random, math.NaN(), math.Inf(1), -1, 1e-300, 0.01, 700, 1e6, 1e300) },
		protoreflect.StringKind: func() any {
			return oneOf(random, "1", "node-1", "user", "a=\x00\x1b", strings.Repeat("s", 20), strings.Repeat("é", 2000))
		},
	}[field.Kind()]())
}

// A panic on the controller's goroutine ends the test, and one in a handler breaks the connection.
func TestNoRequestBreaksAController(t *testing.T) {
	s, random := start(t), rand.New(rand.NewPCG(1, 2))
	transport := client.Transport(s.TLS())
	defer transport.CloseIdleConnections()
	service := must(protoregistry.GlobalFiles.FindDescriptorByName("splay.v1.Splay")).(protoreflect.ServiceDescriptor)
	for range 20 {
		for i := range service.Methods().Len() {
			method := service.Methods().Get(i)
			if name := method.Name(); name == "StepDown" || name == "RemoveController" || name == "WaitJob" {
				continue // these take seconds by design
			}
			message := wild(random, method.Input()).Interface()
			url := "https://" + s.Addresses[random.IntN(3)] + "/splay.v1.Splay/" + string(method.Name())
			request := must(http.NewRequestWithContext(t.Context(), http.MethodPost, url, bytes.NewReader(must(proto.Marshal(message)))))
			request.Header = http.Header{"Content-Type": {"application/proto"}, "Authorization": {"Bearer " + s.Cluster.Sign(auth.Founder)}}
			response, err := transport.RoundTrip(request)
			if err != nil {
				t.Fatalf("%s of %.300v: %v", method.Name(), message, err)
			}
			if response.Body.Close(); response.StatusCode == http.StatusInternalServerError {
				t.Errorf("%s of %.300v: %s", method.Name(), message, response.Status)
			}
		}
	}
	must(s.Client(auth.Founder).GetSite(t.Context(), &pb.GetSiteRequest{Consistency: strict}))
}
