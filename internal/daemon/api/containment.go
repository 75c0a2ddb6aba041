package api

import (
	pb "splay/api/splayv1"
	"splay/internal/cluster/state"
)

func storedContainment(m *pb.Containment) (set state.Containment) {
	for means, has := range map[state.Containment]bool{
		state.ContainmentTold: m != nil, state.ByCgroup: m.GetCgroup(), state.ByPidsController: m.GetPids(),
		state.ByCPUController: m.GetCpu(), state.BySystemd: m.GetSystemd(), state.ByDeviceFilter: m.GetDevices(), state.ByOwnShm: m.GetShm(),
	} {
		if has {
			set |= means
		}
	}
	return set
}

func containmentOf(set state.Containment) *pb.Containment {
	if set == 0 {
		return nil
	}
	return &pb.Containment{
		Cgroup: set&state.ByCgroup != 0, Pids: set&state.ByPidsController != 0,
		Cpu: set&state.ByCPUController != 0, Systemd: set&state.BySystemd != 0,
		Devices: set&state.ByDeviceFilter != 0, Shm: set&state.ByOwnShm != 0,
	}
}
