package api

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/cluster/controller"
	"splay/internal/cluster/events"
	"splay/internal/cluster/state"
)

const (
	// namedNodes is how many of an event's nodes are named, unless all are asked for.
	namedNodes = 32
	// A page whose rows have no fixed size ends once they take fullPageBytes.
	fullPageBytes = 1 << 20
)

func (s *service) ListEvents(ctx context.Context, q *pb.ListEventsRequest) (*pb.ListEventsResponse, error) {
	v, err := s.read(ctx, q.GetConsistency())
	if err != nil {
		return nil, err
	}
	return listEvents(ctx, v, q)
}

func listEvents(ctx context.Context, v view, q *pb.ListEventsRequest) (*pb.ListEventsResponse, error) {
	query, err := eventQuery(q)
	if err != nil {
		return nil, err
	}
	query.Public = callerOf(ctx).Role != auth.Operator
	query.Pause = func() bool {
		taskOf(ctx).Yield()
		return ctx.Err() == nil
	}
	namer := nodeNamer{state: v.State, pause: query.Pause}
	if q.GetNode() != "" {
		query.Nodes = namer.ids(q.GetNode())
		if len(query.Nodes) == 0 {
			return nil, v.missing("node %.64q", q.GetNode())
		}
	}
	response := &pb.ListEventsResponse{Freshness: v.freshness, LastId: v.State.Events().Last()}
	if q.GetPageToken() == "" {
		response.Gaps = eventGaps(v.State, query)
	}
	bytes, seen := 0, sightOf(ctx, v.State)
	for e := range v.State.Events().Find(query) {
		if e.LastJob != 0 { // Each of its jobs may be looked up.
			taskOf(ctx).Yield()
		}
		parts := slices.DeleteFunc(seen.events(e), func(part *events.Event) bool { return !query.PicksJobs(part) })
		if len(parts) == 0 {
			continue
		}
		if taken := len(response.Events); taken >= pageSize(q) || bytes >= fullPageBytes {
			response.NextPageToken = strconv.FormatUint(response.Events[taken-1].GetId(), 10)
			break
		}
		for _, part := range parts { // They have one id, so they go on one page.
			row := eventOf(part, namer.names(part, query.Nodes, q.GetAllNodes()))
			response.Events = append(response.Events, row)
			bytes += proto.Size(row)
		}
	}
	if ctx.Err() != nil { // the search was cut short
		return nil, errNotServing.WithCause(ctx.Err())
	}
	return response, nil
}

func eventQuery(q *pb.ListEventsRequest) (events.Query, error) {
	query := events.Query{After: q.GetAfterId(), Job: site.JobID(q.GetJob()), User: q.GetUser(), OldestFirst: q.GetOldestFirst()}
	query.From, query.To = eventBound(q.GetFrom()), eventBound(q.GetTo())
	if query.To != 0 && query.To < query.From {
		return query, invalid("to: it is before from")
	}
	last, err := pageAfter[uint64](q)
	if err != nil {
		return query, err
	}
	if query.OldestFirst {
		query.After = max(query.After, last)
	} else {
		query.Before = last
	}
	query.Kinds, err = eventKinds(q.GetKinds(), q.GetSiteWide())
	return query, err
}

// eventBound returns the nearest site time to a date, which is 0 only if there is no date.
func eventBound(date *timestamppb.Timestamp) site.Time {
	if date == nil {
		return 0
	}
	return site.Time(max(date.AsTime().Sub(time.Unix(0, 0)), 1))
}

func eventKinds(names []string, siteWide bool) ([]events.Kind, error) {
	all := events.Kinds()
	for _, name := range names {
		if !slices.ContainsFunc(all, func(k events.Kind) bool { return name == k.String() || name == k.Group() }) {
			groups := slices.Compact(slices.Sorted(slices.Values(each(all, events.Kind.Group))))
			return nil, invalid("kinds: %.40q is neither a kind, such as node.silent, nor one of %s", name, strings.Join(groups, ", "))
		}
	}
	return slices.DeleteFunc(all, func(k events.Kind) bool {
		named := len(names) == 0 || slices.Contains(names, k.String()) || slices.Contains(names, k.Group())
		return !named || siteWide && !k.SiteWide()
	}), nil
}

func eventOf(e *events.Event, nodes []string) *pb.ClusterEvent {
	m := &pb.ClusterEvent{
		Id: e.ID, Time: instant(e.At), Kind: e.Kind.String(), Severity: pb.Severity(e.Kind.Severity()), Text: e.Text(nodes),
		TokenId: e.Token, User: e.User, Job: uint64(e.Job), LastJob: uint64(e.LastJob), Attempt: e.Attempt,
		Nodes: nodes, NodeCount: uint32(len(e.Nodes)), Subject: e.Subject, Count: e.Count, Cause: e.Cause.String(), ExitCode: e.ExitCode,
		Gpus: indexes(e.Cards), Since: date(e.Since), Reason: e.Reason, OmittedChanges: uint32(e.Omitted),
		Changes: each(e.Changes, func(c events.Change) *pb.SettingChange {
			return &pb.SettingChange{Of: c.Of, Field: c.Field, Old: c.Old, New: c.New}
		}),
	}
	if e.By != events.Withheld {
		m.By = e.By
	}
	return m
}

// nodeNamer knows the names of the nodes, and of those that have been removed.
type nodeNamer struct {
	state   *state.State
	pause   func() bool
	removed map[site.NodeID]string // nil until it is needed
}

func (n *nodeNamer) gone() map[site.NodeID]string {
	if n.removed == nil {
		n.removed = map[site.NodeID]string{}
		for e := range n.state.Events().Find(events.Query{Kinds: []events.Kind{events.NodeRemoved}, Pause: n.pause}) {
			n.removed[e.Nodes[0]] = e.Subject
		}
	}
	return n.removed
}

// ids returns those of all the nodes that have had a name.
func (n *nodeNamer) ids(name string) (ids []site.NodeID) {
	if node := n.state.NodeByName(name); node != nil {
		ids = append(ids, node.ID)
	}
	for id, former := range n.gone() {
		if former == name {
			ids = append(ids, id)
		}
	}
	return ids
}

// names returns those of an event's first nodes, or of all. One that was asked for comes first.
func (n *nodeNamer) names(e *events.Event, asked []site.NodeID, all bool) []string {
	ids := e.Nodes
	if i := slices.IndexFunc(ids, func(id site.NodeID) bool { return slices.Contains(asked, id) }); i > 0 {
		ids = slices.Concat(ids[i:i+1], ids[:i], ids[i+1:])
	}
	if !all {
		ids = ids[:min(len(ids), namedNodes)]
	}
	return each(ids, func(id site.NodeID) string {
		if node := n.state.Node(id); node != nil {
			return node.Name
		}
		if name, known := n.gone()[id]; known {
			return name
		}
		return fmt.Sprint("#", id)
	})
}

// eventGaps returns the times for which some of the events that a query picks may be missing.
func eventGaps(replicated *state.State, q events.Query) []*pb.RecordGap {
	within := state.Period{From: q.From, To: q.To}
	if q.To == 0 {
		within.To = math.MaxInt64
	}
	gaps := unrecorded(replicated.Recording(), within, "events, but for the last changes of the caps,")
	for shelf := range replicated.Events().Dropped(q) {
		gone := &shelf.Dropped
		text := fmt.Sprintf("%d events of the kind %v were dropped to make room", gone.Events, shelf.Label.Kind)
		gaps = append(gaps, &pb.RecordGap{From: instant(gone.Earliest), To: instant(gone.Latest), Cause: "dropped", Text: text})
	}
	return gaps
}

// unrecorded returns the times that touch a period, and for which the cluster has no record at all. what names the record.
func unrecorded(r *state.Recording, within state.Period, what string) (gaps []*pb.RecordGap) {
	if !r.On || within.From < r.Began {
		gaps = append(gaps, &pb.RecordGap{To: date(r.Began), Cause: "upgrade", Text: "the record of " + what + " begins only once every controller has been upgraded"})
	}
	for _, lost := range r.Restores {
		if within.From < lost.To && lost.From < within.To {
			gaps = append(gaps, &pb.RecordGap{
				From: instant(lost.From), To: instant(lost.To), Cause: "restore", Text: "the cluster was restored from a backup, which lacks what happened in this time",
			})
		}
	}
	return gaps
}

// noteOf describes the caller's call, for the log of events.
func noteOf(ctx context.Context, kind events.Kind, subject any) state.Note {
	return state.Note{Kind: kind, Subject: fmt.Sprint(subject), By: callerOf(ctx).Name, Token: callerOf(ctx).ID}
}

// note records a call that has had its effect outside the state. The call must not be acknowledged before this succeeds.
func (s *service) note(ctx context.Context, kind events.Kind, subject any) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), controller.Timeout) // the effect stands even if the caller has left
	defer cancel()
	_, err := change(ctx, s, true, func(now mono.Time, c *controller.Controller, done func(error)) {
		c.Note(now, noteOf(ctx, kind, subject), func() { done(nil) })
	})
	if err != nil {
		return connect.NewError(connect.CodeUnknown, "the call was carried out, but no majority has recorded it yet")
	}
	return nil
}
