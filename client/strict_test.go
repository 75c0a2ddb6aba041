package client

import (
	"context"
	"maps"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"connectrpc.com/connect/v2/connectproto"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/dynamicpb"

	pb "splay/api/splayv1"
)

// startEarlier serves f as a controller that lacks a field of the request: it passes over
// that in binary, and refuses it in JSON.
func (f *fake) startEarlier(t *testing.T) string {
	rpc, mux := connect.NewServer(), http.NewServeMux()
	pb.RegisterSplayHandler(rpc, f)
	connecthttp.Mount(mux, rpc, connecthttp.WithCodecs(connectproto.NewBinaryCodec()))
	return listen(t, cluster, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Content-Type") != "application/json" {
			mux.ServeHTTP(w, r)
			return
		}
		unknown := protojson.Unmarshal([]byte(`{"later": 1}`), &pb.SubmitRequest{})
		_ = connecthttp.NewErrorWriter().Write(w, r, connect.NewError(connect.CodeInvalidArgument, unknown.Error()))
	}))
}

func (f *fake) ConfirmCap(ctx context.Context, _ *pb.ConfirmCapRequest) (*pb.ConfirmCapResponse, error) {
	return &pb.ConfirmCapResponse{}, f.take(ctx, "")
}

// asIfUnreleased has the last release lack a field or a value until the test ends.
func asIfUnreleased(t *testing.T, name protoreflect.FullName) {
	was := released
	names := maps.Clone(was())
	delete(names, name)
	released = func() map[protoreflect.FullName]bool { return names }
	t.Cleanup(func() { released = was })
}

func TestAControllerThatIsNotUpgradedTakesNoRequestThatItWouldMisread(t *testing.T) {
	asIfUnreleased(t, "splay.v1.ConfirmCapRequest.nodes")
	listing := &pb.ConfirmCapRequest{CapW: 1, Nodes: new("gpu[1-8]")}
	earlier, upgraded := &fake{behave: works}, &fake{behave: works}
	address := earlier.startEarlier(t)

	_, err := dial(t, time.Second, address).ConfirmCap(t.Context(), listing)
	if err == nil || Unknown(err) || !strings.Contains(err.Error(), "upgraded, and "+address+" has not") {
		t.Errorf("alone, it answers with %v", err)
	}
	_, err = dial(t, 10*time.Second, address, upgraded.start(t, cluster)).ConfirmCap(t.Context(), listing)
	if err != nil || len(earlier.seen()) != 0 {
		t.Errorf("beside an upgraded one it took %d orders, and the answer is %v", len(earlier.seen()), err)
	}
	if _, err := dial(t, 10*time.Second, address).ConfirmCap(t.Context(), &pb.ConfirmCapRequest{CapW: 1}); err != nil {
		t.Errorf("it answers an order that it can read with %v", err)
	}
}

func TestACallThatAControllerLacksPointsToTheUpgrade(t *testing.T) {
	address := (&fake{behave: works}).start(t, cluster)
	_, err := dial(t, 10*time.Second, address).SetQuota(t.Context(), &pb.SetQuotaRequest{})
	if err == nil || Unknown(err) || !strings.Contains(err.Error(), address+" may not have been upgraded") {
		t.Errorf("the answer is %v", err)
	}
}

func TestARequestThatTheLastReleaseCanServeWaitsForNoUpgrade(t *testing.T) {
	// An agent is upgraded first, so the old controllers must take its enrolment without what they do not know.
	for _, request := range []proto.Message{
		&pb.SetCapRequest{CapW: 1}, &pb.SetSwingRequest{Sealing: pb.Sealing_SEALING_ON}, &pb.EnrolRequest{Scripts: &pb.Scripts{PrologS: 1}},
	} {
		if needsUpgrade(request) {
			t.Errorf("%T{%v} would wait for nothing", request, request)
		}
	}
}

// eachRequest visits, for each field and each enum's value that a call's request can hold, a request that sets only that and
// what leads to it. path has the names of all that the request sets, the innermost last.
func eachRequest(visit func(call protoreflect.MethodDescriptor, request proto.Message, path []protoreflect.FullName)) {
	calls := pb.File_splay_v1_splay_proto.Services().Get(0).Methods()
	for i := range calls.Len() {
		request := dynamicpb.NewMessage(calls.Get(i).Input())
		fill(request, nil, func(path []protoreflect.FullName) { visit(calls.Get(i), request, path) })
	}
}

// fill sets each field of a message in turn, and calls visit while it is set.
func fill(message protoreflect.Message, path []protoreflect.FullName, visit func([]protoreflect.FullName)) {
	fields := message.Descriptor().Fields()
	for i := range fields.Len() {
		field := fields.Get(i)
		if slices.Contains(path, field.FullName()) {
			continue
		}
		path := append(slices.Clip(path), field.FullName())
		item, put, blank := field, func(v protoreflect.Value) { message.Set(field, v) }, message.NewField(field)
		switch {
		case field.IsMap():
			items := message.Mutable(field).Map()
			item, put, blank = field.MapValue(), func(v protoreflect.Value) { items.Set(field.MapKey().Default().MapKey(), v) }, items.NewValue()
		case field.IsList():
			items := message.Mutable(field).List()
			put, blank = func(v protoreflect.Value) { items.Truncate(0); items.Append(v) }, items.NewElement()
		}
		switch {
		case item.Message() != nil:
			put(blank)
			visit(path)
			fill(blank.Message(), path, visit)
		case item.Enum() != nil:
			for values, n := item.Enum().Values(), 1; n < values.Len(); n++ {
				put(protoreflect.ValueOfEnum(values.Get(n).Number()))
				visit(append(slices.Clip(path), values.Get(n).FullName()))
			}
		default:
			put(nonZero(blank))
			visit(path)
		}
		message.Clear(field)
	}
}

func nonZero(like protoreflect.Value) protoreflect.Value {
	switch zero := like.Interface().(type) {
	case bool:
		return protoreflect.ValueOf(true)
	case string:
		return protoreflect.ValueOf("1")
	case []byte:
		return protoreflect.ValueOf([]byte{1})
	default:
		return protoreflect.ValueOf(reflect.ValueOf(1).Convert(reflect.TypeOf(zero)).Interface())
	}
}

// Any field of any request may be the next new one, so each is tried as if it were.
func TestEveryFieldThatTheLastReleaseLacksWaitsForTheUpgrade(t *testing.T) {
	tried := map[protoreflect.FullName]bool{}
	eachRequest(func(call protoreflect.MethodDescriptor, request proto.Message, path []protoreflect.FullName) {
		for _, name := range path {
			tried[name] = true
		}
		if slices.ContainsFunc(path, func(name protoreflect.FullName) bool { return ignorable[name] }) {
			return
		}
		isNew := slices.ContainsFunc(path, func(name protoreflect.FullName) bool { return !released()[name] })
		if waits := needsUpgrade(request); waits != isNew {
			t.Errorf("%s with %v waits for the upgrade: %v", call.Name(), path, waits)
		}
		last := path[len(path)-1]
		was := released()[last]
		delete(released(), last)
		if !needsUpgrade(request) {
			t.Errorf("%s with %v would not wait, if that were new", call.Name(), path)
		}
		released()[last] = was
	})
	for name, is := range released() {
		if is && !tried[name] && !strings.HasSuffix(string(name), "_UNSPECIFIED") {
			t.Errorf("%s is in the last release's requests, and no longer in these", name)
		}
	}
}

func TestANewAgentIsServedByTheLastRelease(t *testing.T) {
	ofNodes := []protoreflect.Name{"Enrol", "GetTask", "AwaitRelease", "Adopt", "DeclareStopped", "ListControllers", "WhoAmI"}
	eachRequest(func(call protoreflect.MethodDescriptor, request proto.Message, path []protoreflect.FullName) {
		if slices.Contains(ofNodes, call.Name()) && needsUpgrade(request) {
			t.Errorf("%s with %v would be refused during an upgrade; see that the last release can do without it, and list it as ignorable", call.Name(), path)
		}
	})
}
