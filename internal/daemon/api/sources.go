package api

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	pb "splay/api/splayv1"
	"splay/internal/base/mono"
	"splay/internal/cluster/controller"
	"splay/internal/cluster/state"
)

// stampFormat is a [controller.Stamp]. A controller of format 3 refuses the last part, which is left out while it is 0.
const stampFormat = "%x.%x.%x.%x"

func stampText(stamp controller.Stamp) string {
	return strings.TrimSuffix(fmt.Sprintf(stampFormat, stamp.Boot, int64(stamp.At), stamp.Changed, stamp.Tickets), ".0")
}

func parseStamp(text string) (stamp controller.Stamp, _ error) {
	if text == "" {
		return stamp, nil
	}
	whole := text
	if strings.Count(text, ".") == 2 {
		whole += ".0"
	}
	if _, err := fmt.Sscanf(whole+"\n", stampFormat+"\n", &stamp.Boot, &stamp.At, &stamp.Changed, &stamp.Tickets); err != nil {
		return stamp, invalid("stamp: %.64q is not from an earlier answer", text)
	}
	return stamp, nil
}

func (s *service) ReportSources(ctx context.Context, q *pb.ReportSourcesRequest) (*pb.ReportSourcesResponse, error) {
	stamp, err := parseStamp(q.GetStamp())
	if err != nil {
		return nil, err
	}
	if err := (number{"age_s", &q.AgeS, 0, 24 * time.Hour.Seconds()}).check(); err != nil {
		return nil, err
	}
	report, age := &state.Sources{Sound: q.GetSound(), Down: q.GetDown()}, pb.Duration(q.GetAgeS())
	dated, err := look(ctx, s, func(now mono.Time, c *controller.Controller) bool { return c.NoteSound(now, report, stamp, age) })
	if err != nil {
		return nil, err
	}
	if !dated { // it may even be from before a restore
		stamp.Tickets = 0
	}
	counted, err := s.storeReport(ctx, report, stamp, age)
	if err != nil {
		return nil, err
	}
	return look(ctx, s, func(now mono.Time, c *controller.Controller) *pb.ReportSourcesResponse {
		down := c.State().Division().Down
		stillDown := slices.ContainsFunc(down, func(name string) bool { return slices.Contains(report.Sound, name) })
		soundTaken := len(report.Sound) == 0 || dated && !stillDown
		return &pb.ReportSourcesResponse{Stamp: stampText(c.Stamp(now)), Taken: counted && soundTaken, Down: down}
	})
}

// storeReport stores even a report that changes nothing, since that too must rule out an earlier one which is still on its way.
// The stamp dates a call that has no ticket. If that is not enough, nothing is counted, and the caller needs a newer stamp.
func (s *service) storeReport(ctx context.Context, given *state.Sources, stamp controller.Stamp, age time.Duration) (counted bool, _ error) {
	v, err := s.read(ctx, pb.Consistency_CONSISTENCY_STRICT)
	if err != nil {
		return false, err
	}
	if refusal := v.State.CheckSources(given); refusal != nil {
		return false, answer(refusal)
	}
	report, err := look(ctx, s, func(_ mono.Time, c *controller.Controller) *state.Sources { return c.Believed(given, stamp, age) })
	if err != nil {
		return false, err
	}
	command, isNews := state.Command{Sources: report}, controller.IsNews(v.State, report)
	if len(report.Down)+len(report.Sound) == 0 || !isNews && !command.NeedsTicket(v.State.Version()) {
		return true, nil
	}
	t := callerOf(ctx).turn
	t.sentAfter = stamp.Tickets
	if t.bare && v.State.MayUndo(&command, t.sentAfter) {
		return false, nil
	}
	if _, err := s.propose(ctx, command); err != nil {
		return false, err
	}
	if isNews {
		s.Log.InfoContext(ctx, "the sources have changed", "down", report.Down, "sound", report.Sound, "by", callerOf(ctx).Name)
	}
	return true, nil
}
