package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"connectrpc.com/connect/v2"
	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "splay/api/splayv1"
	"splay/internal/base/site"
	"splay/internal/daemon/history"
)

// lastDate bounds the dates of a range. It leaves room in a [site.Time] to round one up.
var lastDate = time.Date(2100, 1, 1, 0, 0, 0, 0, time.UTC)

var (
	errCatchingUp = errors.New("it is still catching up")
	errOutOfTouch = errors.New("this copy of the history is not in touch with a majority of the others")
)

// mountHistory adds what a Server with an archive serves beside the calls.
func (s *Server) mountHistory() {
	store := s.service.Archive
	s.service.recorder = history.NewRecorder(store)
	if store == nil {
		return
	}
	s.HandleFunc("POST "+archivePath, s.service.serveArchive)
	failing := prometheus.GaugeOpts{Name: "splay_history_failing", Help: "Whether this controller cannot write the history to its disk."}
	s.Registry.MustRegister(prometheus.NewGaugeFunc(failing, func() float64 { return truth(store.Problem() != nil) }))
}

type rangeRequest interface {
	GetConsistency() pb.Consistency
	GetFrom() *timestamppb.Timestamp
	GetTo() *timestamppb.Timestamp
}

// historyRead is a read of a range.
type historyRead struct {
	view
	*history.Reader
	from, to site.Time
	strict   bool
}

// readHistory begins one, whose range has some length unless the request says otherwise.
func (s *service) readHistory(ctx context.Context, q rangeRequest, length time.Duration) (*historyRead, error) {
	for name, t := range map[string]*timestamppb.Timestamp{"from": q.GetFrom(), "to": q.GetTo()} {
		if t != nil && (!t.IsValid() || t.GetSeconds() < 0 || t.AsTime().After(lastDate)) {
			return nil, invalid("%s: is not a time from 1970 to %d", name, lastDate.Year())
		}
	}
	v, err := s.read(ctx, q.GetConsistency())
	if err != nil {
		return nil, err
	}
	r := &historyRead{view: v, to: v.At, strict: q.GetConsistency() == pb.Consistency_CONSISTENCY_STRICT}
	if q.GetTo() != nil {
		r.to = site.Time(q.GetTo().AsTime().UnixNano())
	}
	r.from = max(r.to.Add(-length), 0)
	if q.GetFrom() != nil {
		r.from = site.Time(q.GetFrom().AsTime().UnixNano())
	}
	if r.to.Sub(r.from) < time.Millisecond {
		return nil, invalid("from: %s is not before the end, %s", history.Date(r.from), history.Date(r.to))
	}
	if err := s.vouchForHistory(nil); err != nil {
		return nil, err
	}
	if !v.freshness.GetStale() && !s.Archive.InTouch() {
		if r.strict {
			return nil, s.vouchForHistory(errOutOfTouch)
		}
		r.freshness.Stale, r.freshness.CutOff, r.freshness.Reason = true, true, errOutOfTouch.Error()
	}
	r.Reader = history.NewReader(ctx, s.Archive, v.At, taskOf(ctx))
	return r, nil
}

// vouchForGaps marks a read as stale if it shows gaps that a silent controller's copy may fill, or refuses it if it is strict.
func (s *service) vouchForGaps(r *historyRead, gaps []*pb.Stretch) error {
	silent := s.Archive.Uncompared()
	if len(gaps) == 0 || len(silent) == 0 || r.freshness.GetStale() {
		return nil
	}
	doubt := fmt.Errorf("its gaps may be recorded at %s, which this controller has not heard since it opened its copy of the history",
		strings.Join(silent, " or "))
	if r.strict {
		return s.vouchForHistory(doubt)
	}
	r.freshness.Stale, r.freshness.Reason = true, doubt.Error()
	return nil
}

// vouchForHistory gives a failed read its code. It also fails a read of a copy that lacks
// something, or has come to since the read began, which would show gaps that are none. Another controller may then answer.
func (s *service) vouchForHistory(err error) error {
	switch {
	case s.Archive == nil:
		err = errCatchingUp
	case !s.Archive.CaughtUp():
		err = cmp.Or(s.Archive.Problem(), errCatchingUp)
	case err == nil:
		return nil
	case errors.Is(err, history.ErrNotKept):
		return connect.NewError(connect.CodeNotFound, err.Error())
	}
	return connect.Errorf(connect.CodeUnavailable, "controller %d cannot serve the history: %v", s.ID, err)
}

func (s *service) GetHistory(ctx context.Context, q *pb.GetHistoryRequest) (*pb.GetHistoryResponse, error) {
	err := cmp.Or(number{"points", new(float64(q.GetPoints())), 1, history.MostPoints}.check(), number{"step_s", &q.StepS, 0.1, year}.check())
	if err != nil {
		return nil, err
	}
	if truth(q.GetPoints() != 0)+truth(q.GetStepS() != 0)+truth(q.GetSamples()) > 1 {
		return nil, invalid("points, step_s and samples: give at most one")
	}
	r, err := s.readHistory(ctx, q, time.Hour)
	if err != nil {
		return nil, err
	}
	response, err := r.Read(history.Query{
		Series: cmp.Or(q.GetSeries(), history.Site), From: r.from, To: r.to,
		Points: int(q.GetPoints()), Step: pb.Duration(q.GetStepS()).Round(time.Millisecond), Samples: q.GetSamples(),
	})
	if err := s.vouchForHistory(err); err != nil {
		return nil, err
	}
	if err := s.vouchForGaps(r, response.GetGaps()); err != nil {
		return nil, err
	}
	response.Freshness, response.Now = r.freshness, date(r.At)
	return response, nil
}

func (s *service) ListHistorySeries(ctx context.Context, q *pb.ListHistorySeriesRequest) (*pb.ListHistorySeriesResponse, error) {
	r, err := s.readHistory(ctx, q, time.Hour)
	if err != nil {
		return nil, err
	}
	names, err := r.List(r.from, r.to)
	if err := s.vouchForHistory(err); err != nil {
		return nil, err
	}
	return &pb.ListHistorySeriesResponse{Freshness: r.freshness, Series: names}, nil
}

func (s *service) GetGridReport(ctx context.Context, q *pb.GetGridReportRequest) (*pb.GetGridReportResponse, error) {
	if pb.ReportFormat_name[int32(q.GetFormat())] == "" {
		return nil, invalid("format: %d is not a format", q.GetFormat())
	}
	r, err := s.readHistory(ctx, q, 24*time.Hour)
	if err != nil {
		return nil, err
	}
	r.to = min(r.to, r.At.Add(-history.Settling))
	if r.to.Sub(r.from) < time.Millisecond {
		return nil, invalid("from: a report must begin over %v ago, and the site's clock says %s", history.Settling, history.Date(r.At))
	}
	report, err := r.Report(r.from, r.to)
	if err := s.vouchForHistory(err); err != nil {
		return nil, err
	}
	if err := s.vouchForGaps(r, report.GetGaps()); err != nil {
		return nil, err
	}
	report.StaleReason = r.freshness.GetReason()
	response := &pb.GetGridReportResponse{Freshness: r.freshness}
	switch q.GetFormat() {
	case pb.ReportFormat_REPORT_FORMAT_CSV:
		response.Document, err = r.CSV(report)
	case pb.ReportFormat_REPORT_FORMAT_HTML:
		response.Document, err = r.HTML(report)
	default:
		response.Report = report
	}
	if err := s.vouchForHistory(err); err != nil {
		return nil, err
	}
	return response, nil
}
