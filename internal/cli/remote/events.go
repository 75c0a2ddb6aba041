package remote

import (
	"bytes"
	"cmp"
	"context"
	"encoding/csv"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "splay/api/splayv1"
	"splay/client"
	"splay/internal/base/units"
	"splay/internal/base/wait"
)

const followEvery = 500 * time.Millisecond

func eventsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "events",
		Short: "List what has happened, and who changed what",
		Example: `  splay events --since 2d --node h04
  splay events --job 59
  splay events --site --follow
  splay events --kind cap,wiring --since 2027-01-01 --until 2027-02-01 -o csv`,
		Annotations: map[string]string{moreOutput: "csv"},
	}
	f, request := cmd.Flags(), &pb.ListEventsRequest{}
	since := f.String("since", "", "from this `time`: an age such as 2h or 7d, or a date or time")
	until := f.String("until", "", "up to this `time`")
	f.StringVar(&request.Node, "node", "", "only about the node of this `name`, and the jobs that started or failed there")
	job := f.String("job", "", "only about the job with this `id`")
	f.StringVar(&request.User, "user", "", "only by the user of this `name`, or about their jobs, quota and tokens")
	f.StringSliceVar(&request.Kinds, "kind", nil, "only of these `kinds`, such as node.silent, or groups of them, such as cap")
	f.BoolVar(&request.SiteWide, "site", false, "only what concerns the whole site: caps, curtailments, wiring, members, elections and outages")
	f.BoolVar(&request.AllNodes, "all-nodes", false, "in JSON and CSV, name all of an event's nodes, and not only the first 32")
	limit := f.Uint32("limit", 100, "show only the latest so many; 0 for all, which is the default with --since")
	follow := f.BoolP("follow", "f", false, "go on to show each new event")
	consistency := consistencyFlags(cmd)
	return action(cmd, func(ctx context.Context, s *session) (err error) {
		if request.Consistency, err = consistency(); err != nil {
			return err
		}
		request.From, request.To, err = s.period(ctx, *since, *until)
		if err != nil {
			return err
		}
		if f.Changed("job") {
			if request.Job, err = parseID[uint64]("job", *job); err != nil {
				return err
			}
			s.noteArray(ctx, request.GetJob())
		}
		if *follow && request.To != nil {
			return wrong("--follow and --until contradict each other")
		}
		if request.From != nil && !f.Changed("limit") {
			*limit = 0
		}
		p := eventPrinter{session: s, request: request}
		if *limit == 0 {
			err = p.printRest(ctx)
		} else {
			err = p.printLatest(ctx, *limit)
		}
		if err != nil || !*follow {
			return err
		}
		return p.follow(ctx)
	})
}

// parseMoment reads a flag that gives an age, a date or a time. It returns nil if the flag is empty.
func parseMoment(flag, text string, now time.Time) (*timestamppb.Timestamp, error) {
	if text == "" {
		return nil, nil
	}
	if ago, err := units.ParseSpan(text); err == nil && ago >= 0 {
		return timestamppb.New(now.Add(-ago)), nil
	}
	reading, err := readDayOrClock(text, now)
	if err != nil {
		return nil, wrong("%s: %v, nor an age such as 2h or 7d", flag, err)
	}
	at, err := reading.instant()
	if err != nil {
		return nil, wrong("%s: %w", flag, err)
	}
	return timestamppb.New(at), nil
}

// eventPrinter prints events, the oldest first. It keeps its request's AfterId at the last id that it has covered.
type eventPrinter struct {
	*session
	request *pb.ListEventsRequest
	begun   bool
	told    map[string]bool // the gaps that have been noted
	stale   bool            // the last answer was
}

// printLatest prints the latest events.
func (p *eventPrinter) printLatest(ctx context.Context, limit uint32) error {
	request := proto.CloneOf(p.request)
	var all *pb.ListEventsResponse
	for all == nil || all.NextPageToken != "" && len(all.Events) < int(limit) {
		request.PageSize, request.PageToken = limit-uint32(len(all.GetEvents())), all.GetNextPageToken()
		page, err := p.ListEvents(ctx, request)
		if err != nil {
			return err
		}
		all = joinEvents(all, page)
	}
	slices.Reverse(all.Events)
	p.request.AfterId = all.GetLastId()
	if all.NextPageToken != "" {
		p.note("there are earlier events; --since or --limit 0 shows them")
	}
	return p.print(all)
}

// printRest prints all the events that have not been printed. JSON is one message, and the others are printed page by page.
func (p *eventPrinter) printRest(ctx context.Context) error {
	request := proto.CloneOf(p.request)
	request.OldestFirst, request.PageSize = true, 1000
	var held *pb.ListEventsResponse
	for {
		page, err := p.ListEvents(ctx, request)
		if err != nil {
			return err
		}
		held, request.PageToken = joinEvents(held, page), page.GetNextPageToken()
		if request.PageToken == "" {
			held.LastId = page.GetLastId()
			p.request.AfterId = max(p.request.AfterId, held.LastId) // a stale controller may be behind
			return p.print(held)
		}
		if !p.json {
			p.request.AfterId = page.Events[len(page.Events)-1].GetId()
			if err := p.print(held); err != nil {
				return err
			}
			held = nil
		}
	}
}

// joinEvents adds a page to those before it, if there are any. The result is stale if any page was.
func joinEvents(all, page *pb.ListEventsResponse) *pb.ListEventsResponse {
	if all == nil {
		return page
	}
	all.Events, all.NextPageToken = append(all.Events, page.GetEvents()...), page.GetNextPageToken()
	if page.GetFreshness().GetStale() {
		all.Freshness = page.GetFreshness()
	}
	return all
}

// follow prints new events until it is interrupted, and outlasts an outage.
func (p *eventPrinter) follow(ctx context.Context) error {
	failing := false
	for wait.For(ctx, followEvery) {
		err := p.printRest(ctx)
		switch {
		case err == nil || ctx.Err() != nil:
		case !client.Temporary(err):
			return err
		case !failing:
			p.note("splay: %v", err)
		}
		failing = err != nil
	}
	return nil
}

func (p *eventPrinter) print(list *pb.ListEventsResponse) error {
	if !p.begun {
		p.told = map[string]bool{}
	}
	news := &pb.ListEventsResponse{}
	if !p.stale {
		news.Freshness = list.GetFreshness()
	}
	for _, gap := range list.GetGaps() {
		if !p.told[gapText(gap)] {
			news.Gaps = append(news.Gaps, gap)
		}
		p.told[gapText(gap)] = true
	}
	annotate(p.cmd.ErrOrStderr(), news)
	first := !p.begun
	p.begun, p.stale = true, list.GetFreshness().GetStale()

	var out bytes.Buffer
	switch {
	case !first && len(list.GetEvents())+len(news.Gaps) == 0:
	case p.json:
		return printJSON(p.cmd.OutOrStdout(), list)
	case p.output == "csv":
		return writeEventsCSV(p.cmd.OutOrStdout(), first, news.Gaps, list.GetEvents())
	default:
		writeEvents(&out, first, list.GetEvents())
	}
	_, err := out.WriteTo(p.cmd.OutOrStdout())
	return err
}

// writeEvents has columns of fixed widths, so that later pages line up with the first.
func writeEvents(out io.Writer, headed bool, events []*pb.ClusterEvent) {
	const row = "%-19s  %-20s  %s\n"
	if headed {
		fmt.Fprintf(out, row, "TIME", "KIND", "EVENT")
	}
	for _, e := range events {
		fmt.Fprintf(out, row, instant(e.GetTime()), Plain(e.GetKind()), Plain(e.GetText()))
	}
}

// writeEventsCSV gives each gap a row too, so that the file does not pass for complete once it is parted from the notes.
func writeEventsCSV(out io.Writer, headed bool, gaps []*pb.RecordGap, events []*pb.ClusterEvent) error {
	var rows [][]string
	if headed {
		rows = append(rows, []string{"id", "time", "kind", "severity", "by", "user", "job", "last_job", "node_count", "nodes", "subject", "changes", "text"})
	}
	marks := make([]*pb.ClusterEvent, len(gaps))
	for i, gap := range gaps {
		marks[i] = &pb.ClusterEvent{Time: gap.GetTo(), Kind: "gap", Severity: pb.Severity_SEVERITY_WARNING, Subject: gap.GetCause(), Text: gapText(gap)}
	}
	number := func(n uint64) string { return when(n != 0, "%d", n) }
	for _, e := range slices.Concat(marks, events) {
		var changes []string
		for _, c := range e.GetChanges() {
			changes = append(changes, strings.TrimSpace(fmt.Sprintf("%s %s: %s -> %s", c.GetOf(), c.GetField(), cmp.Or(c.GetOld(), "none"), cmp.Or(c.GetNew(), "none"))))
		}
		rows = append(rows, []string{
			number(e.GetId()), csvTime(e.GetTime()), e.GetKind(), word(e.GetSeverity()), csvText(e.GetBy()), csvText(e.GetUser()),
			number(e.GetJob()), number(e.GetLastJob()), number(uint64(e.GetNodeCount())), csvText(strings.Join(e.GetNodes(), " ")),
			csvText(e.GetSubject()), csvText(strings.Join(changes, "; ")), csvText(e.GetText()),
		})
	}
	return csv.NewWriter(out).WriteAll(rows)
}

func gapText(gap *pb.RecordGap) string {
	return "incomplete" + when(gap.From != nil, " from %s", instant(gap.From)) + when(gap.To != nil, " until %s", instant(gap.To)) + ": " + Plain(gap.GetText())
}
