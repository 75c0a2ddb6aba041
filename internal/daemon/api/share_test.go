package api_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect/v2"

	pb "splay/api/splayv1"
	"splay/client"
	"splay/internal/base/auth"
	"splay/internal/cluster/state"
	"splay/internal/lab/apitest"
)

// post makes one call in JSON, with no retry, and leaves the answer unread.
func post(t *testing.T, s *apitest.Site, over *http.Client, who auth.Claims, call, body string) *http.Response {
	request := must(http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+s.Addresses[0]+call, strings.NewReader(body)))
	request.Header.Set("Authorization", "Bearer "+s.Cluster.Sign(who))
	request.Header.Set("Content-Type", "application/json")
	return must(over.Do(request))
}

func TestOneUserCannotFillTheQueue(t *testing.T) {
	s := apitest.Start(t) // by itself, since its flood would starve the tests that run in real time
	bob, over := auth.NewClaims(auth.User, "bob"), &http.Client{Transport: client.Transport(s.TLS())}
	// Empty words take the most room in the queue for the least on the wire.
	const words, wordBytes = 4000, 16
	large := fmt.Sprintf(`{"spec": {"gpus": 32, "command": ["x"%s]}}`, strings.Repeat(`,""`, words))
	var taken atomic.Int64
	var callers sync.WaitGroup
	for range 128 {
		callers.Go(func() {
			for {
				response := post(t, s, over, bob, pb.SplaySubmitProcedure, large)
				text := must(io.ReadAll(response.Body))
				response.Body.Close()
				switch {
				case response.StatusCode == http.StatusOK:
					taken.Add(1)
				case response.StatusCode == http.StatusTooManyRequests && bytes.Contains(text, []byte("its processors have time for")):
					// A slow machine sheds the call before it is decoded. That says nothing about the queue, so bob tries again.
				case !bytes.Contains(text, []byte("their share")):
					if !bytes.Contains(text, []byte("under way")) {
						t.Errorf("bob was told %s", text)
					}
					fallthrough
				default:
					return
				}
			}
		})
	}
	callers.Wait()
	if part := float64(taken.Load()*words*wordBytes) / state.MaxActiveBytes; part < 0.79 || part > 0.82 {
		t.Errorf("bob has %.3f of the queue", part)
	}
	spec := &pb.JobSpec{Gpus: 32, Env: map[string]string{"PAD": strings.Repeat("x", 60_000)}}
	submit(t, s.Client(auth.NewClaims(auth.User, "alice")), spec)
	submit(t, s.Client(auth.Founder), spec)
	refused(t, errOf(s.Client(bob, 1).Submit(t.Context(), &pb.SubmitRequest{Spec: spec})), connect.CodeResourceExhausted, "their share")
}

func TestUnreadAnswersHoldUpOnlyTheirOwnCaller(t *testing.T) {
	s := start(t)
	bob := auth.NewClaims(auth.User, "bob")
	id := submit(t, s.Client(bob, 1), &pb.JobSpec{Gpus: 32, Env: map[string]string{"PAD": strings.Repeat("x", 60_000)}})
	transport := client.Transport(s.TLS())
	transport.DisableCompression, transport.HTTP2.MaxReceiveBufferPerStream = true, 1024
	stalled := &http.Client{Transport: transport}

	held := 0
	for ; held < 1000; held++ {
		response := post(t, s, stalled, bob, pb.SplayGetJobProcedure, fmt.Sprintf(`{"id": %d, "consistency": "CONSISTENCY_STALE"}`, id))
		defer response.Body.Close()
		if response.StatusCode == http.StatusTooManyRequests {
			break
		}
	}
	if held < 60 || held == 1000 {
		t.Errorf("bob was refused after %d unread answers of 60 kB", held)
	}
	for _, who := range []auth.Claims{auth.NewClaims(auth.User, "alice"), auth.Founder} {
		must(s.Client(who, 1).ListJobs(t.Context(), &pb.ListJobsRequest{PageSize: 1000}))
	}
}
