package remote

import (
	"testing"

	pb "splay/api/splayv1"
)

func TestANodeIsListedWithTheContainmentThatItLacks(t *testing.T) {
	for want, has := range map[string]*pb.Containment{
		"": nil, "no cgroup": {Shm: true}, "no cgroup, shm": {}, "no pids, cpu, systemd, devices, shm": {Cgroup: true},
		"no cpu":          {Cgroup: true, Pids: true, Systemd: true, Devices: true, Shm: true},
		"no devices, shm": {Cgroup: true, Pids: true, Cpu: true, Systemd: true},
		"full":            {Cgroup: true, Pids: true, Cpu: true, Systemd: true, Devices: true, Shm: true},
	} {
		if got := containment(has); got != want {
			t.Errorf("%v is listed as %q, not %q", has, got, want)
		}
	}
}
