package remote

import (
	"fmt"
	"strings"
	"testing"

	pb "splay/api/splayv1"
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
