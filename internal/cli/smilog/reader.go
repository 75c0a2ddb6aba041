package smilog

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

var errNoPower = errors.New("no power.draw column; log with " +
	"`nvidia-smi --query-gpu=timestamp,index,power.draw.instant --format=csv -lms 100`, or name a headerless log's fields with --query")

var errTooManyGPUs = fmt.Errorf("more than the limit of %d GPUs in one file; a spread of the nodes is enough", MaxGPUs)

// reader turns a log's rows into samples.
type reader struct {
	options Options
	unit    float64 // Options.Unit, in watts
	spaced  bool    // only spaces part the cells
	layout  *layout
	clock   clock
	log     Log
	header  []string // the latest, if the layout came from one
	// part is the latest, and before the one that came before it.
	part, before part
	// summerEnded says that one node's times went back by just an hour.
	summerEnded bool

	// unknown is the latest line of words before any layout: a title, or a header that names no power.
	unknown []string

	cards      cards
	places     cards // the same, by the layout's place
	points     points
	readings   int
	blank      int // readings that the driver could not give
	huge       int // those of the blank that are more than a GPU draws, but not a failed sensor's
	stray      int // lines that are no row, such as the driver's messages
	firstStray int
	partial    int // rows of something other than a whole GPU
	// unreadable counts those of the stray that look like rows, and whyUnreadable is the first one's error.
	unreadable    int
	whyUnreadable error
}

func newReader(options Options) (*reader, error) {
	r := &reader{options: options, part: part{index: map[string]int{}}, cards: newCards(), places: newCards()}
	if r.unit = map[string]float64{"": 1, "W": 1, "mW": 1e-3, "kW": 1e3}[options.Unit]; r.unit == 0 {
		return nil, fmt.Errorf("--unit: %q is not W, mW or kW", options.Unit)
	}
	if options.Query == "" {
		return r, nil
	}
	var err error
	if r.layout, err = fromHeader(strings.Split(options.Query, ","), options.Columns); r.layout == nil {
		return nil, cmp.Or(err, errNoPower)
	}
	return r, nil
}

func (r *reader) row(line int, cells []string) error {
	if r.spaced {
		cells = withoutPadding(cells)
	}
	if cells[0] == "#" { // dmon's header
		cells = cells[1:]
	}
	filled, numbers := trim(cells)
	if r.endsInHeader(cells) {
		r.strayed(line)
		r.part.headed = true
		return nil
	}
	legends, err := fromLegends(cells, r.options.Columns)
	if legends != nil || err != nil {
		r.layout, r.header = legends, slices.Clone(cells)
		return err
	}
	// The header comes again wherever logging was restarted.
	if numbers == 0 && filled > 0 {
		if header, err := fromHeader(cells, r.options.Columns); header != nil || err != nil {
			r.layout, r.header, r.part.headed = header, slices.Clone(cells), true
			return err
		}
	}
	switch {
	case filled == 0, r.layout != nil && numbers == 0 && isUnits(cells):
		return nil
	case r.layout == nil && numbers == 0:
		if filled > 1 {
			r.unknown = slices.Clone(cells)
		}
		return nil
	case r.layout == nil:
		var err error
		if r.layout, err = fromRow(cells); len(r.unknown) == len(cells) && (err != nil || r.layout != nil && len(r.options.Columns) > 0) {
			return r.noPower()
		} else if r.layout == nil {
			return err // nil for a title
		}
	}
	return r.dataRow(line, cells, filled, numbers)
}

// dataRow takes a line that is no header, once the layout is known.
func (r *reader) dataRow(line int, cells []string, filled, numbers int) error {
	cells, whole := r.layout.joinEntity(cells)
	if !whole {
		r.partial++
		return nil
	}
	if len(cells) < r.layout.needed && numbers > 0 && r.readings > 0 && !r.spaced {
		return r.excuse(line, errors.New("the row is cut short"))
	}
	if len(cells) < r.layout.needed || r.layout.entities && numbers == 0 || filled == 1 && r.layout.needed > 1 && r.layout.time < 0 {
		r.strayed(line)
		return nil
	}
	return r.excuse(line, r.sample(line, cells, filled))
}

// trim strips the spaces from cells, and counts those that are filled and those that start with a number.
func trim(cells []string) (filled, numbers int) {
	for i := range cells {
		if cells[i] = strings.TrimSpace(cells[i]); cells[i] != "" {
			filled++
		}
		if startsNumber(cells[i]) {
			numbers++
		}
	}
	return filled, numbers
}

// excuse skips a row that cannot be read, unless no row has been. It may be a row that was cut short and the first of the next log.
func (r *reader) excuse(line int, err error) error {
	if err == nil || r.readings == 0 || errors.Is(err, errTooManyGPUs) {
		return err
	}
	if r.unreadable++; r.unreadable == 1 {
		r.whyUnreadable = fmt.Errorf("line %d: %w", line, err)
	}
	r.strayed(line)
	return nil
}

// endsInHeader reports whether a line is a row that was cut short, and then the header of the next log.
func (r *reader) endsInHeader(cells []string) bool {
	cut := len(cells) - len(r.header)
	return len(r.header) > 1 && cut >= 0 && slices.Equal(cells[cut+1:], r.header[1:]) &&
		strings.HasSuffix(cells[cut], r.header[0]) && (cut > 0 || cells[0] != r.header[0])
}

// noPower says why no column of power was found.
func (r *reader) noPower() error {
	switch header := strings.Join(r.unknown, ", "); {
	case len(r.options.Columns) > 0 && header != "":
		return fmt.Errorf("--column: no header has %q; the log's is %.200q", r.options.Columns, header)
	case len(r.options.Columns) > 0:
		return fmt.Errorf("--column: no header has %q", r.options.Columns)
	case header != "":
		return fmt.Errorf("the header %.200q has no column known to be a GPU's power; name it with --column, or log power.draw.instant", header)
	}
	return errNoPower
}

func (r *reader) strayed(line int) {
	r.stray, r.firstStray = r.stray+1, cmp.Or(r.firstStray, line)
}

func (r *reader) sample(line int, cells []string, filled int) error {
	l := r.layout
	var at time.Duration
	if l.time >= 0 {
		stamp := cells[l.time]
		if l.date >= 0 {
			stamp = cells[l.date] + " " + stamp
		}
		var err error
		if at, err = r.clock.parse(stamp, l.tick); err != nil && (filled == 1 || !startsNumber(stamp) && !startsNumber(cells[l.powers[0].cell])) {
			r.strayed(line)
			return nil
		} else if err != nil {
			return err
		}
	} else if r.options.Interval <= 0 {
		return errors.New("no timestamp column; give the time between readings with --interval")
	}
	if r.spaced {
		if err := l.checkAligned(cells); err != nil {
			return err
		}
	}
	if len(cells) > l.width && slices.ContainsFunc(cells[l.width:], func(cell string) bool { return cell != "" }) {
		return fmt.Errorf("%d fields under a header of %d; a decimal comma needs quotes or another separator", len(cells), l.width)
	}
	for i := range l.powers {
		if err := r.reading(at, cells, &l.powers[i]); err != nil {
			return err
		}
	}
	return nil
}

func (r *reader) reading(at time.Duration, cells []string, p *power) error {
	watts, err := parseWatts(cells[p.cell], cmp.Or(p.watts, r.unit))
	if err != nil {
		return fmt.Errorf("%s: %w", cmp.Or(p.heading, "power"), err)
	}
	r.points.see(cells[p.cell], watts)
	name, node := r.layout.name(cells, p), p.node
	if r.layout.host >= 0 {
		node = cells[r.layout.host]
	} else if r.layout.time >= 0 && !r.layout.series {
		r.followParts(name, Sample{at, watts})
	}
	gpu, err := r.gpu(name, node)
	if err != nil {
		return err
	}
	if isUUID(p.uuid) {
		gpu.UUID = p.uuid
	}
	if u := r.layout.unique; u >= 0 && u < len(cells) {
		r.cards.see(name, cells[u])
		if gpu.UUID == "" && isUUID(cells[u]) {
			gpu.UUID = strings.Clone(cells[u])
		}
	}
	if place := r.layout.place; place >= 0 && place < len(cells) {
		r.places.see(name, cells[place])
	}
	if r.layout.time < 0 {
		at, r.clock.undated = time.Duration(len(gpu.Samples))*r.options.Interval, true
	}
	if watts > mostWatts {
		if watts < failedWatts {
			r.huge++
		}
		watts = 0
	}
	if r.readings++; watts == 0 {
		r.blank++
	}
	gpu.Samples = append(gpu.Samples, Sample{at, watts})
	return nil
}

// isUUID tells a card's uuid from a serial, which may be missing or only number the rows.
func isUUID(cell string) bool {
	return strings.HasPrefix(cell, "GPU-") && len(cell) == len("GPU-00000000-0000-0000-0000-000000000000")
}

func (r *reader) gpu(name, node string) (*GPU, error) {
	i, ok := r.part.index[name]
	if !ok {
		if i = len(r.log.GPUs); i == MaxGPUs {
			return nil, errTooManyGPUs
		}
		name = strings.Clone(name)
		r.part.index[name], r.log.GPUs = i, append(r.log.GPUs, GPU{Name: name, Node: cmp.Or(strings.Clone(node), r.part.name())})
	}
	return &r.log.GPUs[i], nil
}

func (r *reader) note(format string, args ...any) {
	r.log.Notes = append(r.log.Notes, fmt.Sprintf(format, args...))
}

func (r *reader) finish() (*Log, error) {
	if r.layout == nil {
		return nil, r.noPower()
	}
	// So many are no accident, and to leave them out would bend the result.
	if 100*r.unreadable > r.readings {
		return nil, r.whyUnreadable
	}
	if 10*r.huge > r.readings {
		return nil, fmt.Errorf("%d of %d readings are over %d W, which no GPU draws; if they are milliwatts, give --unit mW", r.huge, r.readings, mostWatts)
	}
	if 10*r.cards.changes > r.readings {
		return nil, errors.New("one index stands for several GPUs, so the rows are of several nodes; add a hostname column, or give each node a file")
	}
	r.endPart()
	if r.summerEnded {
		return nil, errors.New("the times go back by an hour, as when summer time ends; cut the log there, or record it with TZ=UTC")
	}
	if err := cmp.Or(r.points.check(), r.checkNodes()); err != nil {
		return nil, err
	}
	if err := r.sortGPUs(); err != nil {
		return nil, err
	}
	r.log.Held = dropHeld(r.log.GPUs)
	r.log.Joined = slices.ContainsFunc(r.log.GPUs, func(gpu GPU) bool { return gpu.Node != r.log.GPUs[0].Node })
	if !r.log.Joined && r.layout.host < 0 && len(r.log.GPUs) > likelyGPUs {
		r.note("took the %d GPUs to be one node's, where jobs in step look like one job; if they are not, add a hostname column", len(r.log.GPUs))
	}
	if r.clock.unitless {
		// Outside these, they are likelier to be milliseconds, or a spreadsheet's days.
		if gap := Gap(r.log.GPUs[0].Samples); gap < time.Millisecond || gap >= 10*time.Second {
			return nil, errors.New("the times are numbers in no known unit; name the column time_s or time_ms, or write dates")
		}
		r.note("took the times to be seconds; if they are milliseconds, name the column time_ms")
	}
	if r.layout.note != "" {
		r.note("%s", r.layout.note)
	}
	if r.blank > 0 {
		r.note("left out %d readings that were blank, N/A or impossible", r.blank)
	}
	if r.partial > 0 {
		r.note("left out %d rows that are not of a whole GPU, such as a MIG instance's or a switch's", r.partial)
	}
	if r.stray > 0 {
		r.note("left out %d lines that are not whole rows, from line %d", r.stray, r.firstStray)
	}
	column, _, _ := strings.Cut(r.layout.powers[0].heading, "[")
	r.log.Column, r.log.Undated = strings.ToLower(strings.TrimSpace(column)), r.clock.undated
	return &r.log, nil
}

// sortGPUs leaves each GPU its own readings, in order and without the blanks.
func (r *reader) sortGPUs() error {
	gpus := r.log.GPUs
	if len(gpus) > 64 && len(gpus) == r.readings {
		return errors.New("every row names another GPU; if the index column only numbers the rows, rename it")
	}
	if r.part.earlier > 0 {
		r.note("the times go back and overlap: took the file to be the logs of %d nodes, one after another", r.part.earlier+1)
	}
	if r.namesNoGPU() {
		var woven []GPU
		for _, whole := range gpus {
			named := whole.Name != "" && !r.layout.guessed
			split := unweave(whole.Samples, named)
			for _, gpu := range split {
				if named && len(split) == 1 {
					gpu = whole
				} else if named {
					gpu.Name = whole.Name + ":" + gpu.Name
				}
				gpu.Node = whole.Node
				woven = append(woven, gpu)
			}
		}
		if len(woven) > len(gpus) {
			r.note("no index column: took the rows to be %d GPUs in turn", len(woven))
		}
		gpus = woven
	}
	for i := range gpus {
		gpu := &gpus[i]
		gpu.Samples = slices.DeleteFunc(gpu.Samples, func(s Sample) bool { return s.Watts == 0 })
		slices.SortStableFunc(gpu.Samples, func(a, b Sample) int { return cmp.Compare(a.At, b.At) })
		gpu.Samples = slices.Compact(gpu.Samples)
		if r.layout.series {
			gpu.Samples = slices.CompactFunc(gpu.Samples, func(a, b Sample) bool { return a.At == b.At })
		}
		if err := checkDistinct(gpu); err != nil {
			return err
		}
	}
	if r.log.GPUs = slices.DeleteFunc(gpus, func(gpu GPU) bool { return len(gpu.Samples) == 0 }); len(r.log.GPUs) == 0 {
		return fmt.Errorf("no power readings: %d rows under the header, and none with watts", r.blank)
	}
	return nil
}
