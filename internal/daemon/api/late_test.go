package api_test

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"testing"
	"time"

	pb "splay/api/splayv1"
	"splay/client"
	"splay/internal/base/auth"
	"splay/internal/base/site"
	"splay/internal/lab/apitest"
)

// expectOvertaken makes a plain call that a controller begins before meanwhile and finishes after it.
func expectOvertaken(t *testing.T, s *apitest.Site, to site.ControllerID, procedure, text string, meanwhile func()) {
	t.Helper()
	transport := client.Transport(s.TLS())
	defer transport.CloseIdleConnections()
	transport.ExpectContinueTimeout = time.Minute
	body, send := io.Pipe()
	request := must(http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+s.Addresses[to-1]+procedure, body))
	request.Header = http.Header{"Authorization": {"Bearer " + s.Cluster.Sign(auth.Founder)}, "Content-Type": {"application/json"}, "Expect": {"100-continue"}}
	go func() {
		defer send.Close()
		must(send.Write([]byte(" "))) // which returns once the controller has begun the call
		meanwhile()
		time.Sleep(300 * time.Millisecond) // so that it is no mere race
		must(send.Write([]byte(text)))
	}()
	response, err := transport.RoundTrip(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if answer := must(io.ReadAll(response.Body)); response.StatusCode != http.StatusBadRequest || response.Header.Get(pb.TicketHeader) == "" {
		t.Errorf("the late call was answered %s: %s", response.Status, answer)
	}
}

func TestALateCancellationWithNoTicketEndsNoLaterJob(t *testing.T) {
	s := start(t)
	c, later := s.Client(auth.Founder), make(chan uint64, 1)
	expectOvertaken(t, s, s.Leader(), pb.SplayCancelJobsProcedure, `{"filter": {"labels": {"sweep": "lr"}}}`, func() {
		later <- submit(t, c, &pb.JobSpec{Gpus: 32, Labels: map[string]string{"sweep": "lr"}})
	})
	if job := must(c.GetJob(t.Context(), &pb.GetJobRequest{Id: <-later})).GetJob(); job.GetState() != queued {
		t.Errorf("the later job is %v", job.GetState())
	}
}

func TestALateRemovalWithNoTicketKeepsItsPlaceWhenItIsPassedOn(t *testing.T) {
	s := start(t)
	c, asked := s.Client(auth.Founder), s.Follower()
	other := uint32(1 + 2 + 3 - s.Leader() - asked)
	find := func() *pb.Controller {
		all := must(c.ListControllers(t.Context(), &pb.ListControllersRequest{Consistency: strict})).GetControllers()
		if i := slices.IndexFunc(all, func(row *pb.Controller) bool { return row.GetId() == other }); i >= 0 {
			return all[i]
		}
		return nil
	}
	address := find().GetAddress()
	expectOvertaken(t, s, asked, pb.SplayRemoveControllerProcedure, fmt.Sprintf(`{"id": %d}`, other), func() {
		must(c.AddController(t.Context(), &pb.AddControllerRequest{Id: other, Address: address}))
	})
	if find() == nil {
		t.Errorf("controller %d has been removed", other)
	}
}
