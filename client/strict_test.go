package client

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"connectrpc.com/connect/v2/connectproto"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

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

func TestAControllerThatIsNotUpgradedTakesNoRequestThatItWouldMisread(t *testing.T) {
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

func TestEveryOptionThatTheLastReleaseLacksWaitsForTheUpgrade(t *testing.T) {
	const lastReleased = 350 // of JobSpec's fields
	fields := new(pb.JobSpec).ProtoReflect().Descriptor().Fields()
	for i := range fields.Len() {
		field, spec := fields.Get(i), new(pb.JobSpec)
		for _, value := range []string{`"1"`, `true`, `["1"]`, `[{}]`, `"2027-01-01T00:00:00Z"`, `1`} {
			if protojson.Unmarshal([]byte(`{"`+field.JSONName()+`": `+value+`}`), spec) == nil {
				break
			}
		}
		if waits := needsUpgrade(&pb.SubmitRequest{Spec: spec}); waits != (field.Number() > lastReleased) {
			t.Errorf("a job with %s waits for the upgrade: %v", field.Name(), waits)
		}
	}
}
