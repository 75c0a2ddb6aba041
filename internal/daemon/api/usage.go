package api

import (
	"cmp"
	"context"
	"encoding/json"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	pb "splay/api/splayv1"
	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/cluster/usage"
)

// maxUsagePage is far over [MaxPage], since each page costs a whole report.
const maxUsagePage = 20_000

func (s *service) GetUsage(ctx context.Context, q *pb.GetUsageRequest) (*pb.GetUsageResponse, error) {
	v, err := s.read(ctx, q.GetConsistency())
	if err != nil {
		return nil, err
	}
	return reportUsage(ctx, v, q)
}

func reportUsage(ctx context.Context, v view, q *pb.GetUsageRequest) (*pb.GetUsageResponse, error) {
	query, err := usageQuery(q, v.At)
	if err != nil {
		return nil, err
	}
	var from usage.Key
	if token := q.GetPageToken(); token != "" && json.Unmarshal([]byte(token), &from) != nil {
		return nil, invalid("page_token: %.40q is not one that this call returned", token)
	}
	query.Pause = taskOf(ctx).Yield
	seen := sightOf(ctx, v.State)
	if seen.confined {
		query.Shows = seen.sees
	}
	rows := v.State.Usage(query)
	response := &pb.GetUsageResponse{Freshness: v.freshness}
	if q.GetPageToken() == "" {
		response.Total, response.Gaps = totalOf(rows), usageGaps(v.State.Recording(), query)
	}
	if q.GetPageToken() == "" && seen.confined {
		response.SiteTotal = totalOf(v.State.Usage(usage.Query{First: query.First, Last: query.Last, Now: query.Now, Pause: query.Pause}))
	}
	first, _ := slices.BinarySearchFunc(rows, from, usage.Row.Compare)
	rows = rows[first:]
	if size := int(min(cmp.Or(q.GetPageSize(), maxUsagePage), maxUsagePage)); len(rows) > size {
		token, _ := json.Marshal(rows[size].Key) // a number and two strings cannot fail
		response.NextPageToken, rows = string(token), rows[:size]
	}
	response.Rows = each(rows, usageOf)
	return response, nil
}

func totalOf(rows []usage.Row) *pb.Usage {
	var total usage.Row
	for _, row := range rows {
		total.Amount = total.Plus(row.Amount)
	}
	return usageOf(total)
}

func usageQuery(q *pb.GetUsageRequest, now site.Time) (query usage.Query, err error) {
	query = usage.Query{User: q.GetUser(), Project: q.GetProject(), Now: now}
	parts := map[string]*bool{"month": &query.ByMonth, "user": &query.ByUser, "project": &query.ByProject}
	for _, name := range q.GetBy() {
		if parts[name] == nil {
			return query, invalid("by: %.40q is none of month, user and project", name)
		}
	}
	for name, part := range parts {
		*part = len(q.GetBy()) == 0 || slices.Contains(q.GetBy(), name)
	}
	if q.GetAllMonths() {
		if q.GetFirstMonth() != "" || q.GetLastMonth() != "" {
			return query, invalid("all_months: it cannot go with a first or a last month")
		}
		query.First, query.Last = usage.Undated, usage.MonthOf(time.Unix(0, math.MaxInt64))
		return query, nil
	}
	query.Last, err = parseMonth("last_month", q.GetLastMonth(), usage.MonthOf(instant(now).AsTime()))
	if err != nil {
		return query, err
	}
	query.First, err = parseMonth("first_month", q.GetFirstMonth(), query.Last)
	if err == nil && query.First > query.Last {
		err = invalid("first_month: %v is after the last, %v", query.First, query.Last)
	}
	return query, err
}

func parseMonth(field, text string, unstated usage.Month) (usage.Month, error) {
	if text == "" {
		return unstated, nil
	}
	start, err := time.Parse("2006-01", text)
	if err != nil || start.Unix() < 0 {
		return 0, invalid("%s: %.40q is not a month such as 2027-01", field, text)
	}
	return usage.MonthOf(start), nil
}

func usageOf(row usage.Row) *pb.Usage {
	hours := func(ms int64) float64 { return float64(ms) / float64(time.Hour.Milliseconds()) }
	return &pb.Usage{
		Month: row.Month.String(), User: row.User, Project: row.Project,
		GpuHours: hours(row.HeldMS), EnergyJ: float64(row.Joules), UnmeasuredGpuHours: hours(row.UnmeasuredMS),
		EstimatedLostGpuHours: hours(row.LostMS), EstimatedLostToCapsGpuHours: hours(row.LostToCapsMS), EstimatedEnergyJ: float64(row.EstimatedJoules),
	}
}

func usageGaps(r *state.Recording, q usage.Query) []*pb.RecordGap {
	start := func(m usage.Month) *timestamppb.Timestamp { return timestamppb.New(m.Start()) }
	gaps := unrecorded(r, state.Period{From: eventBound(start(q.First)), To: eventBound(start(q.Last + 1))}, "usage, but for each user's total energy,")
	if r.Folded != usage.Undated && q.First <= r.Folded {
		gaps = append(gaps, &pb.RecordGap{To: start(r.Folded + 1), Cause: "dropped", Text: "to make room, some usage has lost its month and project, and counts as undated"})
	}
	return gaps
}
