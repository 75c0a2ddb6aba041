package client

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

var cluster = must(auth.New())

// fake is a controller that behaves as it is told.
type fake struct {
	pb.UnimplementedSplayHandler
	behave    func(context.Context) error
	freshness *pb.Freshness
	backup    *pb.BackupResponse
	mu        sync.Mutex
	keys      []string
}

func (f *fake) take(ctx context.Context, key string) error {
	f.mu.Lock()
	f.keys = append(f.keys, key)
	f.mu.Unlock()
	return f.behave(ctx)
}

func (f *fake) seen() []string {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Clone(f.keys)
}

func (f *fake) Submit(ctx context.Context, q *pb.SubmitRequest) (*pb.SubmitResponse, error) {
	return &pb.SubmitResponse{Id: 7}, f.take(ctx, q.GetIdempotencyKey())
}

func (f *fake) StepDown(ctx context.Context, _ *pb.StepDownRequest) (*pb.StepDownResponse, error) {
	return &pb.StepDownResponse{}, f.take(ctx, "")
}

func (f *fake) GetJob(ctx context.Context, _ *pb.GetJobRequest) (*pb.GetJobResponse, error) {
	return &pb.GetJobResponse{Freshness: f.freshness}, f.take(ctx, "")
}

func works(context.Context) error { return nil }
func dies(context.Context) error  { panic(http.ErrAbortHandler) }

func hangs(ctx context.Context) error {
	<-ctx.Done()
	panic(http.ErrAbortHandler)
}

func says(code connect.Code) func(context.Context) error {
	return func(context.Context) error { return connect.NewError(code, "so it says") }
}

func listen(t *testing.T, of *auth.Cluster, handler http.Handler) string {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(pb.ControllerHeader, "1")
		handler.ServeHTTP(w, r)
	}))
	server.EnableHTTP2, server.TLS = true, must(of.Controller(1)).APIServer()
	server.StartTLS()
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

func (f *fake) start(t *testing.T, of *auth.Cluster) string {
	if f.behave == nil { // a controller that is not running
		listener := must(net.Listen("tcp", "127.0.0.1:0"))
		t.Cleanup(func() { listener.Close() })
		go func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				conn.Close()
			}
		}()
		return listener.Addr().String()
	}
	rpc, mux := connect.NewServer(), http.NewServeMux()
	pb.RegisterSplayHandler(rpc, f)
	connecthttp.Mount(mux, rpc)
	return listen(t, of, mux)
}

func dial(t *testing.T, timeout time.Duration, addresses ...string) *Client {
	c := must(New(Config{Controllers: addresses, CA: cluster.CA(), Token: "t", Timeout: timeout}))
	c.pool.preferred.Store(0)
	t.Cleanup(c.Close)
	return c
}

func TestOutcomesOfASubmission(t *testing.T) {
	type behaviours = []func(context.Context) error
	const unavailable, refused = connect.CodeUnavailable, connect.CodeFailedPrecondition
	for _, test := range []struct {
		name        string
		controllers behaviours
		code        connect.Code
		unknown     bool
	}{
		{"the first is down", behaviours{nil, works}, 0, false},
		{"the first is frozen", behaviours{hangs, works}, 0, false},
		{"the first dies with the request", behaviours{dies, works}, 0, false},
		{"the first has no majority", behaviours{says(unavailable), works}, 0, false},
		{"the first is busy", behaviours{says(connect.CodeResourceExhausted), works}, 0, false},
		{"a refusal is final", behaviours{says(refused), works}, refused, false},
		{"all are down", behaviours{nil, nil}, unavailable, false},
		{"all are frozen", behaviours{hangs, hangs}, unavailable, true},
		{"one dies with the request", behaviours{dies, nil}, unavailable, true},
		{"one cannot tell", behaviours{says(connect.CodeUnknown), says(unavailable)}, unavailable, true},
		{"a refusal does not undo an earlier try", behaviours{dies, says(refused)}, refused, true},
		{"but bad input is bad everywhere", behaviours{dies, says(connect.CodeInvalidArgument)}, connect.CodeInvalidArgument, false},
	} {
		for _, hedged := range []bool{false, true} {
			if !hedged && strings.Contains(test.name, "frozen") { // only hedging gets past a frozen controller
				continue
			}
			t.Run(fmt.Sprint(test.name, ", hedged ", hedged), func(t *testing.T) {
				t.Parallel()
				first, second := &fake{behave: test.controllers[0]}, &fake{behave: test.controllers[1]}
				if hedged && test.name == "a refusal is final" {
					// On a busy machine the hedge may rightly go out before the refusal comes. So the second
					// must not be asked before the hedge is due, and then leaves the outcome to the first.
					began := time.Now()
					second.behave = func(ctx context.Context) error {
						if time.Since(began) < hedgeAfter {
							t.Error("the second controller was asked before the first had had its time")
						}
						return says(connect.CodeUnavailable)(ctx)
					}
				}
				c := dial(t, 3*time.Second, first.start(t, cluster), second.start(t, cluster))
				if !hedged {
					c.pool.hedge = time.Hour // so only the first controller's answer, however slow, brings in the second
				}
				response, err := c.Submit(t.Context(), &pb.SubmitRequest{})
				if Code(err) != test.code || Unknown(err) != test.unknown || err == nil && response.GetId() != 7 {
					t.Errorf("got %v, %v (code %v)", response, err, Code(err))
				}
				if keys := slices.Compact(append(first.seen(), second.seen()...)); len(keys) > 1 || slices.Contains(keys, "") {
					t.Errorf("the tries had keys %q", keys)
				}
			})
		}
	}
}

func TestACallThatEveryControllerRefusedIsNotInDoubt(t *testing.T) {
	slow := &fake{behave: func(context.Context) error {
		time.Sleep(400 * time.Millisecond) // so a try is under way when the time runs out
		return connect.NewError(connect.CodeUnavailable, "no majority")
	}}
	_, err := dial(t, time.Second, slow.start(t, cluster)).Submit(t.Context(), &pb.SubmitRequest{})
	if !Temporary(err) || Unknown(err) {
		t.Errorf("got %v", err)
	}
}

func TestAReadIsNeverInDoubt(t *testing.T) {
	_, err := dial(t, 300*time.Millisecond, (&fake{behave: dies}).start(t, cluster)).GetJob(t.Context(), &pb.GetJobRequest{})
	if !Temporary(err) || Unknown(err) {
		t.Errorf("got %v", err)
	}
}

func TestACutOffControllersAnswerIsTheLastResort(t *testing.T) {
	cutOff := func(age float64) *fake {
		return &fake{behave: works, freshness: &pb.Freshness{Stale: true, CutOff: true, AgeS: &age}}
	}
	for age, others := range map[float64][]*fake{0: {{behave: nil}, {behave: works}}, 2: {cutOff(2), cutOff(9)}, 5: {{behave: hangs}, {behave: nil}}} {
		c := dial(t, time.Hour, cutOff(5).start(t, cluster), others[0].start(t, cluster), others[1].start(t, cluster))
		if f := must(c.GetJob(t.Context(), &pb.GetJobRequest{})).GetFreshness(); f.GetAgeS() != age {
			t.Errorf("got %v, want an age of %v", f, age)
		}
	}
}

func TestWhatIsUnsafeToRepeatIsSentOnce(t *testing.T) {
	first, second := &fake{behave: dies}, &fake{behave: works}
	_, err := dial(t, 0, first.start(t, cluster), second.start(t, cluster)).StepDown(t.Context(), &pb.StepDownRequest{})
	if !Unknown(err) || len(first.seen())+len(second.seen()) != 1 {
		t.Errorf("got %v after %d and %d tries", err, len(first.seen()), len(second.seen()))
	}
}

func TestAnAnswerCutShortIsNoRefusal(t *testing.T) {
	address := listen(t, cluster, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/proto")
		w.Header().Set("Content-Length", "2")
		must(w.Write([]byte{8}))
		w.(http.Flusher).Flush()
		panic(http.ErrAbortHandler)
	}))
	if _, err := dial(t, time.Second, address).Submit(t.Context(), &pb.SubmitRequest{}); !Unknown(err) {
		t.Errorf("got %v", err)
	}
}

func TestAnotherClusterGetsNoToken(t *testing.T) {
	other := &fake{behave: works}
	_, err := dial(t, time.Hour, other.start(t, must(auth.New()))).Submit(t.Context(), &pb.SubmitRequest{})
	if err == nil || Unknown(err) || !strings.Contains(err.Error(), "CA file") || len(other.seen()) > 0 {
		t.Errorf("got %v", err)
	}
}

func TestAWaitEndsIfEveryControllerIsAnotherClusters(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	_, err := dial(t, time.Hour, (&fake{behave: works}).start(t, must(auth.New()))).Wait(ctx, 1)
	if ctx.Err() != nil || Temporary(err) || !strings.Contains(err.Error(), "CA file") {
		t.Errorf("got %v, and %v", err, ctx.Err())
	}
}

func TestOneStrangeAddressDoesNotCutTheRetriesShort(t *testing.T) {
	electing := &fake{}
	electing.behave = func(ctx context.Context) error {
		if len(electing.seen()) <= 4 {
			return says(connect.CodeUnavailable)(ctx)
		}
		return nil
	}
	c := dial(t, time.Hour, (&fake{behave: works}).start(t, must(auth.New())), electing.start(t, cluster))
	if _, err := c.Submit(t.Context(), &pb.SubmitRequest{}); err != nil {
		t.Error(err)
	}
}

func TestTheClientStaysWithWhoAnswered(t *testing.T) {
	first, second := &fake{behave: says(connect.CodeUnavailable)}, &fake{behave: works}
	c := dial(t, 0, first.start(t, cluster), second.start(t, cluster))
	for range 20 {
		must(c.GetJob(t.Context(), &pb.GetJobRequest{}))
	}
	if n := len(first.seen()); n > 10 {
		t.Errorf("the failing controller was asked %d times", n)
	}
}
