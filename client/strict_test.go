package client

import (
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

func TestAControllerThatIsNotUpgradedTakesNoRequestThatItWouldMisread(t *testing.T) {
	array := &pb.SubmitRequest{Array: []uint32{0, 1}}
	earlier, upgraded := &fake{behave: works}, &fake{behave: works}
	address := earlier.startEarlier(t)

	_, err := dial(t, time.Second, address).Submit(t.Context(), array)
	if err == nil || Unknown(err) || !strings.Contains(err.Error(), "upgraded, and "+address+" has not") {
		t.Errorf("alone, it answers an array with %v", err)
	}
	_, err = dial(t, 10*time.Second, address, upgraded.start(t, cluster)).Submit(t.Context(), array)
	if err != nil || len(earlier.seen()) != 0 {
		t.Errorf("beside an upgraded one it took %d arrays, and the answer is %v", len(earlier.seen()), err)
	}
	if _, err := dial(t, 10*time.Second, address).Submit(t.Context(), &pb.SubmitRequest{Spec: &pb.JobSpec{Gpus: 8, Split: true}}); err != nil {
		t.Errorf("it answers a job that it can read with %v", err)
	}
}

func TestACallThatAControllerLacksPointsToTheUpgrade(t *testing.T) {
	address := (&fake{behave: works}).start(t, cluster)
	_, err := dial(t, 10*time.Second, address).SetQuota(t.Context(), &pb.SetQuotaRequest{})
	if err == nil || Unknown(err) || !strings.Contains(err.Error(), address+" may not have been upgraded") {
		t.Errorf("the answer is %v", err)
	}
}

func TestEveryOptionThatTheLastReleaseLacksWaitsForTheUpgrade(t *testing.T) {
	const lastReleased = 10 // of JobSpec's fields
	requests := []proto.Message{
		&pb.SetCapRequest{Surge: &pb.Surge{Ratio: 1.25, Seconds: 10}}, &pb.ListJobsRequest{Filter: &pb.JobFilter{Array: 1}},
		&pb.ListNodesRequest{OutOfService: true}, &pb.SetSwingRequest{Ready: new(false)}, &pb.EnrolRequest{Mode: pb.NodeMode_NODE_MODE_SHADOW},
	}
	fields := new(pb.JobSpec).ProtoReflect().Descriptor().Fields()
	for i := range fields.Len() {
		if field, spec := fields.Get(i), new(pb.JobSpec); field.Number() > lastReleased && field.Name() != "split" {
			for _, value := range []string{`"1"`, `true`} {
				if protojson.Unmarshal([]byte(`{"`+field.JSONName()+`": `+value+`}`), spec) == nil {
					break
				}
			}
			requests = append(requests, &pb.SubmitRequest{Spec: spec})
		}
	}
	for _, request := range requests {
		if !needsUpgrade(request) {
			t.Errorf("%T{%v} would be misread", request, request)
		}
	}
	const adopt, shadow = pb.NodeMode_NODE_MODE_ADOPT, pb.NodeMode_NODE_MODE_SHADOW
	for _, request := range []proto.Message{
		&pb.SetCapRequest{CapW: 1}, &pb.ListJobsRequest{Filter: &pb.JobFilter{}}, &pb.EnrolRequest{Model: "H100"},
		&pb.EnrolRequest{Mode: adopt, SettledIn: 1}, &pb.EnrolRequest{Mode: adopt, Floored: []uint32{3}},
		&pb.EnrolRequest{Mode: adopt, Certified: true}, &pb.EnrolRequest{Mode: shadow, ForeignGpus: 1},
		&pb.EnrolRequest{Mode: shadow, ByCommand: true, Lent: true}, &pb.EnrolRequest{Mode: adopt, UngovernedPeakW: 3000},
	} {
		if needsUpgrade(request) {
			t.Errorf("%T{%v} would wait for nothing", request, request)
		}
	}
}
