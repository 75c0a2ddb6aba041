package hold

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"splay/internal/api/pb"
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
		if got := a.Update(now, room, step.admitted); got != step.want {
			t.Errorf("step %d: %d are allowed, want %d", i, got, step.want)
		}
	}
}

func TestTheReservationIsChangedOnlyWhenItMustBe(t *testing.T) {
	const (
		other   = "LicenseName=splay2 Total=1 Used=0 Free=1 Reserved=0 Remote=no\n"
		licence = other + "LicenseName=splay Total=32 Used=0 Free=32 Reserved=5 Remote=no\n"
		none    = "No reservations in the system\n"
	)
	for _, c := range []struct {
		licences, reservations string
		powerable              uint32
		want                   string
	}{
		{licence, none, 20, "create reservation ReservationName=splay Licenses=splay:12"},
		{licence, none, 32, ""},
		{licence, "ReservationName=splay Licenses=splay:5 State=ACTIVE\n", 32, "update ReservationName=splay Licenses=splay:0"},
		{licence, "ReservationName=splay Licenses=splay:2 State=ACTIVE\n", 30, ""}, // somebody else reserves three
		{other, none, 20, ""},
	} {
		did := ""
		s := Slurm{Licence: "splay", Scontrol: func(_ context.Context, args ...string) (string, error) {
			if args[1] != "show" {
				did = strings.Join(args, " ")
			}
			return map[string]string{"licenses": c.licences, "reservations": c.reservations}[args[2]], nil
		}}
		err := s.Resize(t.Context(), time.Now(), &pb.GetRoomResponse{Gpus: 32, PowerableGpus: c.powerable})
		if did, _, _ = strings.Cut(did, " StartTime"); did != c.want || errors.Is(err, ErrNoLicence) != (c.licences == other) {
			t.Errorf("%+v: did %q, with %v", c, did, err)
		}
	}
}
