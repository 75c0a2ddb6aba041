package remote

import (
	"context"
	"io"
	"os"
	"testing"

	"github.com/spf13/cobra"

	pb "splay/api/splayv1"
	"splay/client"
)

type restoredSite struct {
	pb.SplayClient
	wiring *pb.GetWiringResponse
}

func (restoredSite) GetSite(context.Context, *pb.GetSiteRequest) (*pb.GetSiteResponse, error) {
	return &pb.GetSiteResponse{PowerHeld: true}, nil
}

func (r restoredSite) GetWiring(context.Context, *pb.GetWiringRequest) (*pb.GetWiringResponse, error) {
	return r.wiring, nil
}

func TestAnOperatorIsAskedForTheMachinesUnlessAWiringListsThem(t *testing.T) {
	terminal, err := os.OpenFile("/dev/ptmx", os.O_RDWR, 0)
	if err != nil {
		t.Skip(err)
	}
	defer terminal.Close()
	for asked, wiring := range map[bool]*pb.GetWiringResponse{true: {}, false: {Racks: []*pb.RackStatus{{}}}} {
		s := &session{Client: &client.Client{SplayClient: restoredSite{wiring: wiring}}, cmd: &cobra.Command{}}
		s.cmd.SetIn(terminal)
		s.cmd.SetOut(io.Discard) // as with `2>&1 | tee`
		s.cmd.SetErr(io.Discard)
		if err := s.askForMachines(t.Context()); (err != nil) != asked {
			t.Errorf("with the wiring %v: %v", wiring, err)
		}
	}
}
