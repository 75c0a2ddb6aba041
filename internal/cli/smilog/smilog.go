// Package smilog reads logs of GPUs' power: the CSV of `nvidia-smi --query-gpu`, the
// tables of `nvidia-smi dmon` and `dcgmi dmon`, Prometheus's JSON, Grafana's CSV, and what people's
// own scripts write, as they come from a shell, from PowerShell or back out of a spreadsheet.
package smilog

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/runes"
	"golang.org/x/text/transform"
)

// Limits on one log.
const (
	MaxBytes = 2 << 30
	MaxGPUs  = 4096
)

// Sample is one reading.
type Sample struct {
	At    time.Duration // since the Unix epoch, taking a time with no zone as UTC
	Watts float64
}

// GPU is one accelerator's readings, in order of time.
type GPU struct {
	Name string
	// Node tells the machines of one file apart. It is empty if the file is of one.
	Node string
	// UUID is the card's own, if the log gives it.
	UUID    string
	Samples []Sample
}

// Log is what one file holds.
type Log struct {
	GPUs []GPU
	// Column names the field that the watts came from, if the file says.
	Column string
	// Undated reports that the times count from an unknown instant, so that they
	// cannot be set beside another log's.
	Undated bool
	// Joined reports that it holds the readings of several nodes.
	Joined bool
	// Held is for how long some node's rows repeated each reading, or 0. The repeats are left out.
	Held time.Duration
	// Notes say what was left out or inferred.
	Notes []string
}

// Options supply what a log may lack.
type Options struct {
	// Query is the list of fields given to --query-gpu, for a log with no header.
	Query string
	// Interval is the time between readings, for a log with no timestamps.
	Interval time.Duration
	// Columns are the headings of the power: one, or one for each GPU.
	Columns []string
	// Unit is that of a power whose heading and cells give none: W, mW or kW. The default is W.
	Unit string
}

// Gap returns the usual time between the samples, which are in order; 0 if there is only one.
func Gap(samples []Sample) time.Duration {
	if len(samples) < 2 {
		return 0
	}
	gaps := make([]time.Duration, len(samples)-1)
	for i := range gaps {
		gaps[i] = samples[i+1].At - samples[i].At
	}
	slices.Sort(gaps)
	return gaps[len(gaps)/2]
}

// Read reads a log. Its errors name the line and the cause.
func Read(from io.Reader, options Options) (*Log, error) {
	limited := &io.LimitedReader{R: from, N: MaxBytes + 1}
	text := bufio.NewReaderSize(transform.NewReader(limited, unicode.BOMOverride(transform.Nop)), 1<<16)
	start, _ := text.Peek(text.Size()) // an error comes again from the first read
	start = bytes.Clone(start)         // reading on overwrites the buffer
	if bytes.HasPrefix(start, []byte("\x1f\x8b")) || bytes.HasPrefix(start, []byte("PK\x03\x04")) {
		return nil, errors.New("compressed, or a workbook; unpack it, or save it as CSV")
	}
	var r *reader
	var err error
	if startsJSON(start) {
		r, err = readPrometheus(text, options)
	} else {
		r, err = readTable(text, start, options)
	}
	if limited.N == 0 {
		return nil, fmt.Errorf("larger than the limit of %d GiB; cut it with head or tail", MaxBytes>>30)
	}
	if err != nil && !startsJSON(start) && prometheusMember.Match(start) {
		return nil, errors.New("there is other text before Prometheus's JSON; remove it")
	} else if err != nil {
		return nil, err
	}
	return r.finish()
}

// readTable takes the rows of a text that begins with start.
func readTable(text io.Reader, start []byte, options Options) (*reader, error) {
	lines := text
	if !slices.Contains(start, '\n') { // a spreadsheet's "Macintosh" CSV
		lines = transform.NewReader(text, runes.Map(returnToNewline))
	}
	end := &tail{Reader: lines}
	row := &io.LimitedReader{R: end}
	table := csv.NewReader(row)
	table.Comma, table.FieldsPerRecord, table.LazyQuotes, table.ReuseRecord = delimiter(string(start)), -1, true, true
	table.TrimLeadingSpace = table.Comma != '\t'

	r, err := newReader(options)
	if err != nil {
		return nil, err
	}
	r.spaced = table.Comma == ' '
	// A row waits for the next to be read, since the last may have been cut short.
	var held []string
	var line int
	for {
		row.N = maxRowBytes
		cells, err := table.Read()
		if row.N == 0 {
			return nil, fmt.Errorf("a row is longer than the limit of %d MiB; this is not a log, or a quote in it is never closed", maxRowBytes>>20)
		}
		last := errors.Is(err, io.EOF)
		if err != nil && !last {
			return nil, err
		}
		if last && end.last != '\n' && end.last != '\r' && r.readings > 0 && !r.endsInUnit(held) {
			r.strayed(line)
		} else if held != nil {
			if err := r.row(line, held); err != nil {
				return nil, fmt.Errorf("line %d: %w", line, err)
			}
		}
		if last {
			break
		}
		line, _ = table.FieldPos(0)
		held = append(held[:0], cells...)
	}
	return r, nil
}

// tail remembers the last byte that was read.
type tail struct {
	io.Reader
	last byte
}

func (t *tail) Read(into []byte) (int, error) {
	n, err := t.Reader.Read(into)
	if n > 0 {
		t.last = into[n-1]
	}
	return n, err
}

// maxRowBytes bounds one row, which is held whole in memory. A header of Grafana's may give a thousand bytes of labels for each GPU.
const maxRowBytes = 4 << 20

func returnToNewline(r rune) rune {
	if r == '\r' {
		return '\n'
	}
	return r
}

// delimiter picks the separator that most of the first lines hold. A semicolon
// or tab wins over commas, which may then be decimal ones.
func delimiter(start string) rune {
	lines := strings.FieldsFunc(start, func(r rune) bool { return r == '\n' || r == '\r' })
	for _, candidate := range "\t;|" {
		holding := 0
		for _, line := range lines {
			if strings.ContainsRune(strings.TrimSpace(line), candidate) {
				holding++
			}
		}
		if 2*holding > len(lines) {
			return candidate
		}
	}
	if strings.HasPrefix(start, "#") && !strings.Contains(start, ",") { // a table of dmon's
		return ' '
	}
	return ','
}
