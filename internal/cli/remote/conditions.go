package remote

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "splay/api/splayv1"
	"splay/internal/base/site"
	"splay/internal/base/units"
)

// conditionNames are Slurm's, without the "after" that each begins with there.
var conditionNames = map[string]pb.Condition{"ok": pb.Condition_CONDITION_OK, "any": pb.Condition_CONDITION_ANY, "notok": pb.Condition_CONDITION_NOTOK}

// conditions enters in a spec when the job may start.
func (j *jobFile) conditions(spec *pb.JobSpec) error {
	spec.Hold = j.Hold
	for _, text := range j.After {
		after, err := parseAfter(text)
		if err != nil {
			return fmt.Errorf("after: %w", err)
		}
		spec.After = append(spec.After, after...)
	}
	if _, limit, limited := strings.Cut(j.Array, "%"); limited {
		most, err := strconv.ParseUint(limit, 10, 32)
		if err != nil || most == 0 {
			return fmt.Errorf("array: the limit after %% must be a number over 0, as in 0-99%%8, and not %q", limit)
		}
		spec.ArrayLimit = uint32(most)
	}
	return nil
}

// setBegin fills in when a job may start, unless the text is empty.
func (s *session) setBegin(ctx context.Context, request *pb.SubmitRequest, text string) error {
	if text == "" {
		return nil
	}
	now, err := s.now(ctx)
	if err != nil {
		return err
	}
	at, delay, err := parseBegin(text, now)
	if err != nil {
		return wrong("begin: %w", err)
	}
	request.Spec.DelayS = delay.Seconds()
	if !at.IsZero() {
		request.Spec.Begin = timestamppb.New(at)
		request.EarlierBegins = earlierBegins(text, now)
	}
	return nil
}

// earlierBegins returns what a time of day meant on the last few days, so that a repeat of a command finds its job.
func earlierBegins(text string, now time.Time) (earlier []*timestamppb.Timestamp) {
	reading, err := readDayOrClock(text, now)
	if err != nil || !reading.undated {
		return nil
	}
	reading = reading.after(now)
	for range site.MaxEarlierBegins {
		reading.shows = reading.shows.AddDate(0, 0, -1)
		if at, err := reading.instant(); err == nil { // or else the command was refused on that day
			earlier = append(earlier, timestamppb.New(at))
		}
	}
	return earlier
}

// parseAfter reads dependencies such as "41", "any:40-139" or "afterok:41:42,afternotok:43".
func parseAfter(text string) (after []*pb.Dependency, _ error) {
	for group := range strings.SplitSeq(text, ",") {
		words := strings.Split(strings.TrimSpace(group), ":")
		on, named := conditionNames[strings.TrimPrefix(words[0], "after")]
		if named && len(words) > 1 {
			words = words[1:]
		}
		ranges, err := parseJobs(words)
		if err != nil {
			return nil, fmt.Errorf("%q is not a job or a range of them, as in 41, any:40-139 or notok:41", group)
		}
		for i, r := range ranges {
			d := &pb.Dependency{Id: r.first, On: cmp.Or(on, pb.Condition_CONDITION_OK)}
			if strings.Contains(words[i], "-") {
				d.ToId = r.last
			}
			after = append(after, d)
		}
	}
	return after, nil
}

// afterText undoes parseAfter.
func afterText(after []*pb.Dependency) string {
	groups := make([]string, len(after))
	for i, d := range after {
		name := strings.ToLower(strings.TrimPrefix(d.GetOn().String(), "CONDITION_"))
		groups[i] = fmt.Sprint(name, ":", d.GetId(), when(d.GetToId() != 0, "-%d", d.GetToId()))
	}
	return strings.Join(groups, ",")
}

// slurmUnits shortens the units of Slurm's "now+2hours".
var slurmUnits = strings.NewReplacer("seconds", "s", "second", "s", "minutes", "m", "minute", "m", "hours", "h", "hour", "h", "days", "d", "day", "d")

// parseBegin reads a time in the local zone, or a delay. A time of day that has passed is tomorrow's.
func parseBegin(text string, now time.Time) (at time.Time, delay time.Duration, err error) {
	if text == "now" {
		return at, 0, nil
	}
	if span, relative := strings.CutPrefix(strings.TrimPrefix(text, "now"), "+"); relative {
		if _, err := strconv.ParseUint(span, 10, 64); err == nil {
			span += "s"
		}
		delay, err = units.ParseSpan(slurmUnits.Replace(span))
		return at, delay, err
	}
	reading, err := readDayOrClock(text, now)
	if err != nil {
		return at, 0, errors.New("give a time such as 16:00, 2027-03-01T16:00 or now+2h")
	}
	at, err = reading.after(now).instant()
	return at, 0, err
}

func holdCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "hold JOB | ARRAY | FIRST-LAST...",
		Short: "Keep queued jobs from starting",
		Long:  `Keep queued jobs from starting, until "splay release". Unless you are an operator, a range picks only your own.`,
		Args:  cobra.MinimumNArgs(1),
	}
	return action(cmd, func(ctx context.Context, s *session) error { return s.holdJobs(ctx, false) })
}

// holdJobs holds or releases the jobs that the arguments name.
func (s *session) holdJobs(ctx context.Context, release bool) error {
	ids, err := s.parseJobsOrArrays(ctx, pb.Consistency_CONSISTENCY_STRICT)
	if err != nil {
		return err
	}
	return tryEach(ctx, ids, func(r idRange) error {
		response, err := s.HoldJobs(ctx, &pb.HoldJobsRequest{FromId: r.first, ToId: r.last, Release: release})
		if err != nil {
			return err
		}
		did := cmp.Or(when(release, "released"), "held")
		if r.first == r.last {
			return s.report(response, "%s job %v", did, r)
		}
		return s.report(response, "%s the queued jobs among %v%s", did, r, when(response.GetJobs() > 0, ", %d in all", response.GetJobs()))
	})
}
