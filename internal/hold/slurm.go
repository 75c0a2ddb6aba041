package hold

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os/exec"
	"strconv"
	"strings"
	"time"

	"splay/internal/api/pb"
)

// scontrolWithin bounds one call of scontrol.
const scontrolWithin = 30 * time.Second

// ErrNoLicence reports that Slurm is not set up for holding.
var ErrNoLicence = errors.New("no such licence in Slurm")

// Slurm holds starts with a licence, of which a job takes one for each accelerator. Those that
// cannot be powered are kept in a reservation of the same name, which holds no node. It stays
// as it is when this process or the controllers are gone.
type Slurm struct {
	Licence string
	// Scontrol runs scontrol, and returns its output.
	Scontrol func(ctx context.Context, args ...string) (string, error)

	allowance Allowance
}

// Scontrol runs the real one.
func Scontrol(ctx context.Context, args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, scontrolWithin)
	defer cancel()
	output, err := exec.CommandContext(ctx, "scontrol", args...).CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("scontrol %s: %w: %s", strings.Join(args, " "), err, strings.TrimSpace(string(output)))
	}
	return string(output), nil
}

// Resize makes the reservation fit the site's room.
func (s *Slurm) Resize(ctx context.Context, now time.Time, room *pb.GetRoomResponse) error {
	licence, err := s.show(ctx, "licenses", "LicenseName")
	if err != nil {
		return err
	} else if licence == nil {
		return fmt.Errorf("%w: add Licenses=%s:%d to slurm.conf, one for each accelerator", ErrNoLicence, s.Licence, room.GetGpus())
	}
	total, totalErr := strconv.Atoi(licence["Total"])
	used, usedErr := strconv.Atoi(licence["Used"])
	if err := errors.Join(totalErr, usedErr); err != nil {
		return fmt.Errorf("scontrol show licenses: %w", err)
	}
	withheld := max(total-s.allowance.Update(now, room, used), 0)
	if licence["Reserved"] == strconv.Itoa(withheld) {
		return nil
	}

	reservation, err := s.show(ctx, "reservations", "ReservationName")
	name, size := "ReservationName="+s.Licence, fmt.Sprintf("%s:%d", s.Licence, withheld)
	switch {
	case err != nil || reservation["Licenses"] == size || reservation == nil && withheld == 0:
		return err
	case reservation == nil: // also after a year, which is what Slurm makes of UNLIMITED
		_, err = s.Scontrol(ctx, "create", "reservation", name, "Licenses="+size, "StartTime=now", "Duration=UNLIMITED", "Users=root", "Flags=LICENSE_ONLY")
	default:
		_, err = s.Scontrol(ctx, "update", name, "Licenses="+size)
	}
	if err == nil {
		slog.Info("the licences withheld from Slurm have changed", "withheld", withheld, "of", total, "in_use", used)
	}
	return err
}

// show returns the fields of the record that has the licence's name, or nil if there is none.
func (s *Slurm) show(ctx context.Context, kind, key string) (map[string]string, error) {
	output, err := s.Scontrol(ctx, "--oneliner", "show", kind)
	for line := range strings.Lines(output) {
		if !strings.HasPrefix(line, key+"="+s.Licence+" ") {
			continue
		}
		fields := map[string]string{}
		for field := range strings.FieldsSeq(line) {
			name, value, _ := strings.Cut(field, "=")
			fields[name] = value
		}
		return fields, nil
	}
	return nil, err
}
