package record

import (
	"bytes"
	"encoding/csv"
	"errors"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"splay/internal/base/site"
	"splay/internal/lab/plant"
	"splay/internal/lab/scenario"
)

// Never is the time of something that did not happen.
const Never time.Duration = -1

// State is how a job stands at the end of a run.
type State string

// The states.
const (
	Queued     State = "queued"
	Running    State = "running"
	Done       State = "done"
	Failed     State = "failed"
	Cancelled  State = "cancelled"
	Refused    State = "refused"
	Unanswered State = "unanswered"
	Lost       State = "lost"
)

// Job is a row of jobs.csv.
type Job struct {
	*scenario.Job
	Nodes                            int
	Submitted, Acked, Started, Ended time.Duration // Never if it did not come
	State                            State
	ProgressS                        float64 // the column work_s
	Doubled                          bool
	// Cards counts its accelerators by kind. Those of the first kind need not be counted.
	Cards [scenario.MaxKinds + 1]int32
	// On is where it ran, or nil if that is not known or it ran more than once.
	On []scenario.Part
	// Attempts are its rows of attempts.csv, in order.
	Attempts []plant.Attempt
}

// Column is an extra column of power.csv, with a value for each row. NaN is
// written as an empty cell.
type Column struct {
	Name   string
	Values []float64
}

// Run is the records of one run.
type Run struct {
	Scenario *scenario.Scenario
	Policy   string
	Power    []Row
	Extra    []Column
	Jobs     []Job
	// LongestGrant is the longest that any grant was good for.
	LongestGrant time.Duration
	// FixedLimit is the limit that the policy "fixed" chose.
	FixedLimit site.Watts
}

// Column returns an extra column's values, which it adds, all empty, if need be.
func (r *Run) Column(name string) []float64 {
	for _, column := range r.Extra {
		if column.Name == name {
			return column.Values
		}
	}
	values := make([]float64, len(r.Power))
	for i := range values {
		values[i] = math.NaN()
	}
	r.Extra = append(r.Extra, Column{name, values})
	return values
}

// Write writes power.csv, jobs.csv, attempts.csv and summary.json into an existing directory.
func (r *Run) Write(dir string, summary *Summary) error {
	text, err := json.Marshal(summary, jsontext.Multiline(true), json.Deterministic(true))
	if err != nil {
		return err
	}
	return errors.Join(
		WriteCSV(filepath.Join(dir, "power.csv"), r.powerTable()),
		WriteCSV(filepath.Join(dir, "jobs.csv"), r.jobsTable()),
		WriteCSV(filepath.Join(dir, "attempts.csv"), r.attemptsTable()),
		os.WriteFile(filepath.Join(dir, "summary.json"), append(text, '\n'), 0o666),
	)
}

// WriteCSV writes a table to a file.
func WriteCSV(path string, table [][]string) error {
	var text bytes.Buffer
	if err := csv.NewWriter(&text).WriteAll(table); err != nil {
		return err
	}
	return os.WriteFile(path, text.Bytes(), 0o666)
}

func (r *Run) powerTable() [][]string {
	header := []string{
		"t_s", "draw_w", "peak_w", "granted_w", "cap_w", "feeder_granted_w", "work", "lapsed_nodes",
		"ballast_w", "lapsed_over_floor_w", "feeder_peak_w", "feeder_debt_j", "writes",
	}
	stands := slices.ContainsFunc(r.Power, func(row Row) bool { return row.StandingNodes > 0 })
	if stands {
		header = append(header, "standing_nodes")
	}
	for _, column := range r.Extra {
		header = append(header, column.Name)
	}
	table := [][]string{header}
	for i, row := range r.Power {
		cells := []string{
			instant(time.Duration(i) * Interval), Number(row.DrawW, 3), Number(row.PeakW, 4),
			Number(float64(row.GrantedW), 0), Number(float64(row.CapW), 0), Number(float64(row.FeederGrantedW), 0),
			Number(row.Work, 5), strconv.Itoa(row.LapsedNodes),
			Number(row.BallastW, 3), Number(row.LapsedOverFloorW, 3), Number(row.FeederPeakW, 4), Number(row.FeederDebtJ, 3), strconv.Itoa(row.Writes),
		}
		if stands {
			cells = append(cells, strconv.Itoa(row.StandingNodes))
		}
		for _, column := range r.Extra {
			cells = append(cells, Number(column.Values[i], 4))
		}
		table = append(table, cells)
	}
	return table
}

func (r *Run) jobsTable() [][]string {
	table := [][]string{{"job", "group", "accelerators", "nodes", "submitted_s", "acked_s", "started_s", "ended_s", "state", "work_s"}}
	for _, job := range r.Jobs {
		table = append(table, []string{
			job.Name, job.Group.Name, strconv.Itoa(job.Group.Accelerators), strconv.Itoa(job.Nodes),
			instant(job.Submitted), instant(job.Acked), instant(job.Started), instant(job.Ended),
			string(job.State), Number(job.ProgressS, 6),
		})
	}
	return table
}

// Number formats a cell with at most that many decimals; NaN is an empty cell.
func Number(value float64, decimals int) string {
	if math.IsNaN(value) {
		return ""
	}
	text := strconv.FormatFloat(value, 'f', decimals, 64)
	if decimals > 0 {
		text = strings.TrimSuffix(strings.TrimRight(text, "0"), ".")
	}
	return text
}

func instant(t time.Duration) string {
	if t < 0 {
		return ""
	}
	return Number(t.Seconds(), 6)
}
