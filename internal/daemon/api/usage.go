package api

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect/v2"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// energyLag outlasts one round in which the leader records every running job's energy.
const energyLag = 90 * time.Second

func (s *service) ListUsage(ctx context.Context, q *pb.ListUsageRequest) (*pb.ListUsageResponse, error) {
	query := state.UsageQuery{Label: q.GetLabel()}
	switch who := callerOf(ctx); {
	case query.Label == "" || who.Role == auth.Operator:
	case who.Role == auth.User:
		query.User = who.Name
	default:
		return nil, denied("labels are private, so a token with the role %s may see usage only by user", who.Role)
	}
	if len(query.Label) > state.MaxNameBytes || strings.HasPrefix(query.Label, state.SimulatedPrefix) {
		return nil, invalid("label: usage is not kept for a name of over %d bytes, or one that begins with %q", state.MaxNameBytes, state.SimulatedPrefix)
	}
	v, err := s.read(ctx, q.GetConsistency())
	if err != nil {
		return nil, err
	}
	if v.State.Version() < state.V2 {
		return nil, connect.NewError(connect.CodeFailedPrecondition, "usage is recorded only once every controller has been upgraded: see `splay controllers`")
	}
	if query.Period, err = periodOf(q, v.At); err != nil {
		return nil, err
	}
	sums := v.State.Usage(query, v.At)
	groups := map[string]state.Group{} // by page token, which is also their order
	for group := range sums {
		if token := fmt.Sprint(group.Kind, ":", group.Name); token > q.GetPageToken() {
			groups[token] = group
		}
	}
	tokens, next := page(q, slices.Values(slices.Sorted(maps.Keys(groups))), func(token string) string { return token })
	query.To = min(query.To, v.At)
	return &pb.ListUsageResponse{
		Freshness: v.freshness, NextPageToken: next, From: instant(query.From), To: instant(query.To), User: query.User,
		Gaps: usageGaps(query.Period, v.State.UsageBounds(), v.At),
		Rows: each(tokens, func(token string) *pb.Usage {
			group := groups[token]
			return &pb.Usage{Group: pb.UsageGroup(group.Kind), Name: group.Name, EnergyJ: float64(sums[group].Joules), GpuS: float64(sums[group].AcceleratorMS) / 1000}
		}),
	}, nil
}

func periodOf(q *pb.ListUsageRequest, now site.Time) (state.Period, error) {
	today := instant(now).AsTime()
	from, to := time.Date(today.Year(), today.Month(), 1, 0, 0, 0, 0, time.UTC), today.Truncate(time.Hour).Add(time.Hour)
	latest := to
	if q.GetFrom() != nil {
		from = q.GetFrom().AsTime()
	}
	if q.GetTo() != nil {
		to = q.GetTo().AsTime()
	}
	for i, end := range []time.Time{from, to} {
		if !end.Truncate(time.Hour).Equal(end) || end.Unix() < 0 {
			return state.Period{}, invalid("%s: usage is kept by the hour, and %s is not a whole hour of UTC since 1970", []string{"from", "to"}[i], end.Format(time.RFC3339Nano))
		}
	}
	switch {
	case from.After(today):
		return state.Period{}, invalid("from: %s is still to come", from.Format(time.RFC3339))
	case !to.After(from):
		return state.Period{}, invalid("to: %s is not after the period's start, %s", to.Format(time.RFC3339), from.Format(time.RFC3339))
	case to.After(latest):
		to = latest
	}
	return state.Period{From: site.Time(from.UnixNano()), To: site.Time(to.UnixNano())}, nil
}

// usageGaps returns the parts of a period that the state cannot vouch for.
func usageGaps(p state.Period, known state.UsageBounds, now site.Time) (gaps []*pb.UsageGap) {
	gap := func(from, to site.Time, reason string) {
		if from, to = max(from, p.From), min(to, p.To); from < to {
			gaps = append(gaps, &pb.UsageGap{From: instant(from), To: instant(to), Reason: reason})
		}
	}
	gap(0, known.Began, "nothing was recorded before the cluster was upgraded")
	gap(known.Began, known.Kept, "these days have been forgotten to make room for later ones")
	for _, lost := range known.Restores {
		gap(max(lost.From, known.Kept), lost.To, "the cluster was restored from a backup, which knows nothing of the jobs that started or ended in this time")
	}
	gap(now.Add(-energyLag), now, "running jobs' energy is recorded once a minute")
	return gaps
}
