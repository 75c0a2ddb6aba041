package hold

import (
	"testing"
	"time"

	pb "splay/api/splayv1"
)

func TestAJobThatIsAdmittedButNotYetRunningHidesNoOtherWork(t *testing.T) {
	var a Allowance
	now := time.Now()
	for i, step := range []struct {
		after                     time.Duration
		powerable, used, admitted int
		want                      int
	}{
		{0, 24, 8, 0, 16},      // eight run without having asked
		{Every, 24, 8, 16, 16}, // sixteen are admitted
		{Every, 24, 24, 16, 16},
		{Every, 24, 16, 16, 16}, // the eight end
		{settle, 24, 16, 16, 24},
		{Every, 4, 24, 16, 0}, // the cap is cut
		{Every, 32, 24, 16, Unbounded},
	} {
		now = now.Add(step.after)
		room := &pb.GetRoomResponse{Gpus: 32, PowerableGpus: uint32(step.powerable), UsedGpus: uint32(step.used)}
		if got := a.Update(now, room, step.admitted, 0); got != step.want {
			t.Errorf("step %d: %d are allowed, want %d", i, got, step.want)
		}
	}
}
