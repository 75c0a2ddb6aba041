package remote

import (
	"context"
	"fmt"
	"io"
	"strings"
	"testing"

	"connectrpc.com/connect/v2"
	"github.com/spf13/cobra"

	pb "splay/api/splayv1"
	"splay/client"
)

func TestWhichDisksOneCommandTrusts(t *testing.T) {
	// A controller is w if it waits for those that are down, d if it is down, e if its disk
	// is empty, r if it never stopped, and p if it also waits for controller 1.
	for site, want := range map[string]string{
		"wwwwd": "[1 2 3 4] [5]",
		"wwwdd": "[1 2 3] [4 5]",
		"wewwd": "[1 3 4] [5]",
		"rwd":   "[2] [3]",
		"wwddd": "no majority",
		"wweed": "no majority",
		"wpwwd": "2 has yet to hear from controller 1",
		"rrd":   "no controller waits",
	} {
		var controllers []*pb.Controller
		var down []uint32
		for i, kind := range site {
			if kind == 'd' {
				down = append(down, uint32(i+1))
			}
		}
		for i, kind := range site {
			c := &pb.Controller{Id: uint32(i + 1), Voter: true, Reachable: kind != 'd', NeedsTrust: kind == 'w' || kind == 'p', WaitsFor: down}
			if kind != 'd' && kind != 'e' {
				c.Applied = 9
			}
			if kind == 'p' {
				c.WaitsFor = append([]uint32{1}, down...)
			}
			controllers = append(controllers, c)
		}
		waiting, silent, err := disksToTrust(controllers)
		if got := fmt.Sprint(waiting, silent, err); !strings.Contains(got, want) {
			t.Errorf("%s: got %s, want %s", site, got, want)
		}
	}
}

// refusesTrust has two controllers that wait for a third, of which the second refuses to be trusted.
type refusesTrust struct {
	pb.SplayClient
	why string
}

func (refusesTrust) ListControllers(context.Context, *pb.ListControllersRequest) (*pb.ListControllersResponse, error) {
	waiting := func(id uint32) *pb.Controller {
		return &pb.Controller{Id: id, Voter: true, Reachable: true, Applied: 1, NeedsTrust: true, WaitsFor: []uint32{3}}
	}
	return &pb.ListControllersResponse{Controllers: []*pb.Controller{waiting(1), waiting(2), {Id: 3, Voter: true}}}, nil
}

func (r refusesTrust) TrustDisk(_ context.Context, q *pb.TrustDiskRequest) (*pb.TrustDiskResponse, error) {
	if q.GetId() == 2 {
		return nil, &client.Error{Code: connect.CodeFailedPrecondition, Message: r.why}
	}
	return &pb.TrustDiskResponse{}, nil
}

func TestTrustThatIsRefusedIsNotReportedAsGiven(t *testing.T) {
	for why, goesOn := range map[string]bool{"this controller is not waiting for anyone": true, "this controller has moved to another address": false} {
		s := &session{Client: &client.Client{SplayClient: refusesTrust{why: why}}, cmd: &cobra.Command{}}
		s.cmd.SetOut(io.Discard)
		if err := s.trustWaitingDisks(t.Context()); (err == nil) != goesOn {
			t.Errorf("after %q, the command ends with %v", why, err)
		}
	}
}
