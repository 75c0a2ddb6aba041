package agentd

import (
	"testing"

	pb "splay/api/splayv1"
)

func TestResourcesAndScriptsThatWereDroppedAreSoonRepeated(t *testing.T) {
	resources, scripts := &pb.Resources{}, &pb.Scripts{}
	sent := &pb.EnrolRequest{Resources: resources, Scripts: scripts}
	for stored, want := range map[*pb.EnrolResponse]bool{
		{Resources: resources}:                   true,
		{Scripts: scripts}:                       true,
		{Resources: resources, Scripts: scripts}: false,
	} {
		if dropped(sent, stored) != want {
			t.Errorf("after the answer %v it is repeated: %v", stored, !want)
		}
	}
}

func TestContainmentThatAnOlderControllerKeptInPartIsSoonRepeated(t *testing.T) {
	sent := &pb.EnrolRequest{Containment: &pb.Containment{Cgroup: true, Devices: true}}
	if !dropped(sent, &pb.EnrolResponse{Containment: &pb.Containment{Cgroup: true}}) || dropped(sent, &pb.EnrolResponse{Containment: sent.GetContainment()}) {
		t.Error("it is not repeated until all of it is kept, and no longer")
	}
}
