package smilog

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// layout says which cells of a row hold what. A missing one is at −1.
type layout struct {
	date, time, gpu, host int
	unique                int           // what names a GPU among those of all nodes
	tick                  time.Duration // the unit that the time's heading gives, if any
	powers                []power       // one, or one for each GPU
	width, needed         int           // cells in a row, and up to the last that is read
	guessed               bool          // it is from a row, not a header
	note                  string        // what was assumed
	// place is a column that is not read, though its heading may name a machine.
	place int
	// vagueGPU says that the GPU's column may hold its model, and vagueHost that the host's may number the parts of one machine.
	vagueGPU, vagueHost bool
	// entities says that the GPU's column is dcgmi's, whose values are of two words.
	entities bool
	// series says that each of powers names its own node and card, and that several may name the same.
	series bool
}

// power is a column of readings.
type power struct {
	cell    int
	heading string
	gpu     string  // empty unless each GPU has a column
	watts   float64 // in one of its units; 0 if the heading gives none
	// node and uuid are set only in a layout of series.
	node, uuid string
}

// heading is a column's name in lower-case words, its unit included: power.draw [W] is "power draw w".
type heading string

var wordPattern = regexp.MustCompile(`[km]W\b|[A-Z]+[a-z]*|[a-zµ]+|[0-9]+|%`)

func headingOf(cell string) heading {
	return heading(strings.ToLower(strings.Join(wordPattern.FindAllString(cell, -1), " ")))
}

func (h heading) words() []string      { return strings.Fields(string(h)) }
func (h heading) has(word string) bool { return slices.Contains(h.words(), word) }

// The words of headings. One with any other word, such as power.limit or cpu_power, is not a GPU's draw.
var (
	powerUnits = map[string]float64{"w": 1, "watt": 1, "watts": 1, "mw": 1e-3, "milliwatts": 1e-3, "kw": 1e3}
	powerNouns = strings.Fields("power pwr powerdraw powinst watt watts milliwatts wattage")
	powerWords = strings.Fields("draw usage consumption instant average avg mean current total in gpu gpus gpupower card device node n dcgm fi dev")
	timeUnits  = map[string]time.Duration{
		"s": time.Second, "sec": time.Second, "secs": time.Second, "seconds": time.Second,
		"ms": time.Millisecond, "us": time.Microsecond, "µs": time.Microsecond, "ns": time.Nanosecond,
	}
	timeNouns = strings.Fields("timestamp datetime time ts t elapsed date") // the likeliest first
	timeWords = strings.Fields("stamp unix epoch utc iso wall local rel relative in")
	gpuNames  = []heading{
		"gpu index", "index", "gpu id", "gpu idx", "uuid", "gpu uuid", "pci bus id", "gpu bus id", "serial", "gpu serial",
		"gpu", "idx", "device index", "device id", "device", "entity", "entity id",
	}
	uniqueNames = []heading{"uuid", "gpu uuid", "serial", "gpu serial"}
	hostNames   = []heading{"hostname", "host name", "host", "nodename", "node name", "node", "node id"}
	placeNouns  = strings.Fields("node nodeid host hostid server instance machine")
	placeWords  = strings.Fields("id index name rank ip")
	gpuColumn   = regexp.MustCompile(`^gpu [0-9]+$`)
)

// number returns the number in a heading, which tells one GPU's column from another's.
func (h heading) number() string {
	return strings.Join(slices.DeleteFunc(h.words(), func(word string) bool { return !startsNumber(word) }), ":")
}

func (h heading) isPower() bool {
	named := h.has("gpu") && h.has("w")
	for _, word := range h.words() {
		noun := slices.Contains(powerNouns, word)
		if !noun && powerUnits[word] == 0 && !startsNumber(word) && !slices.Contains(powerWords, word) {
			return false
		}
		named = named || noun
	}
	return named
}

func (h heading) isTime() bool {
	return !slices.ContainsFunc(h.words(), func(word string) bool {
		return timeUnits[word] == 0 && !slices.Contains(timeNouns, word) && !slices.Contains(timeWords, word)
	})
}

func (h heading) isPlace() bool {
	return slices.ContainsFunc(placeNouns, h.has) && !slices.ContainsFunc(h.words(), func(word string) bool {
		return !slices.Contains(placeNouns, word) && !slices.Contains(placeWords, word)
	})
}

// rank orders the columns of power: one for each GPU beats their total, and a quick sensor beats a mean.
func (h heading) rank() int {
	rank := 0
	for _, better := range []bool{h.number() != "", h.has("instant") || h.has("powinst"), !h.has("average") && !h.has("avg") && !h.has("mean"), h.has("gpu") || h.has("draw")} {
		if rank *= 2; better {
			rank++
		}
	}
	return rank
}

// among returns the heading that a user means by h, or "". Either may leave the unit out.
func (h heading) among(headings []heading) (meant heading, err error) {
	if slices.Contains(headings, h) {
		return h, nil
	}
	bare := func(h heading) string {
		return strings.Join(slices.DeleteFunc(h.words(), func(word string) bool { return powerUnits[word] != 0 }), " ")
	}
	for _, other := range headings {
		if bare(h) == "" || bare(other) != bare(h) || unitOf(h, powerUnits) != 0 && unitOf(other, powerUnits) != 0 {
			continue
		}
		if meant != "" && meant != other {
			return "", fmt.Errorf("--column: both %.40q and %.40q may be meant; give the unit too", meant, other)
		}
		meant = other
	}
	return meant, nil
}

// unitOf returns the unit that a heading names, or zero.
func unitOf[T float64 | time.Duration](h heading, units map[string]T) (unit T) {
	for _, word := range h.words() {
		if units[word] != 0 {
			unit = units[word]
		}
	}
	return unit
}

// fromHeader returns the layout that a header gives, or nil if cells name no power.
// The power is in the columns named chosen, if there are any.
func fromHeader(cells, chosen []string) (*layout, error) {
	headings := make([]heading, len(cells))
	for i, cell := range cells {
		headings[i] = headingOf(cell)
	}
	if len(cells) == 1 && headings[0].number() != "" { // a line such as "Average power: 42 W"
		return nil, nil //nolint:nilnil // it is neither a layout nor an error
	}
	first := func(names []heading) int {
		for _, name := range names {
			if i := slices.Index(headings, name); i >= 0 {
				return i
			}
		}
		return -1
	}
	l := &layout{date: -1, time: -1, gpu: first(gpuNames), host: first(hostNames), unique: first(uniqueNames), place: -1}
	l.vagueGPU = l.gpu >= 0 && (headings[l.gpu] == "gpu" || headings[l.gpu] == "device")
	l.entities = l.gpu >= 0 && headings[l.gpu].has("entity")
	if l.host >= 0 {
		l.vagueHost = headings[l.host] == "node id"
	} else {
		l.place = slices.IndexFunc(headings, heading.isPlace)
	}
	if err := l.findPowers(cells, headings, chosen); err != nil || len(l.powers) == 0 {
		return nil, err
	}
	for _, noun := range timeNouns {
		if l.time = slices.IndexFunc(headings, func(h heading) bool { return h.has(noun) && h.isTime() }); l.time >= 0 {
			l.tick = unitOf(headings[l.time], timeUnits)
			break
		}
	}
	if l.time >= 0 && headings[l.time] == "time" {
		l.date = slices.Index(headings, "date")
	}
	return l.sized(cells), nil
}

func (l *layout) findPowers(cells []string, headings []heading, chosen []string) error {
	take := func(wanted func(heading) bool) {
		for i, h := range headings {
			if wanted(h) {
				l.powers = append(l.powers, power{cell: i, heading: strings.Clone(cells[i]), watts: unitOf(h, powerUnits)})
			}
		}
	}
	if len(chosen) > 0 {
		for _, name := range chosen {
			meant, err := headingOf(name).among(headings)
			if meant == "" {
				l.powers = nil
				return err
			}
			before := len(l.powers)
			take(func(h heading) bool { return h == meant })
			for i := range l.powers[before:] {
				p := &l.powers[before+i]
				p.watts = cmp.Or(p.watts, unitOf(headingOf(name), powerUnits))
			}
		}
	} else {
		best := -1
		for _, h := range headings {
			if h.isPower() {
				best = max(best, h.rank())
			}
		}
		if take(func(h heading) bool { return h.isPower() && h.rank() == best }); best < 0 {
			take(func(h heading) bool { return gpuColumn.MatchString(string(h)) })
			l.note = "took the column of each GPU to be its watts"
		}
	}
	if len(l.powers) < 2 {
		return nil
	}
	for i := range l.powers {
		p := &l.powers[i]
		switch h := headings[p.cell]; {
		case h == headings[l.powers[(i+1)%len(l.powers)].cell]:
			p.gpu = strconv.Itoa(i)
		case len(chosen) > 0:
			p.gpu = p.heading
		default:
			p.gpu = h.number()
		}
		if p.gpu == "" || slices.ContainsFunc(l.powers[:i], func(other power) bool { return other.gpu == p.gpu }) {
			return fmt.Errorf("both %.40q and %.40q may be the power; choose with --column", l.powers[0].heading, l.powers[max(i, 1)].heading)
		}
	}
	return nil
}

var errNoHeader = errors.New("no header, and the fields cannot be told apart; give the list that --query-gpu had with --query")

// fromRow works out the layout of a log with no header from a row that has its
// units. It returns nothing for a line with no timestamp, which may be a title.
func fromRow(cells []string) (*layout, error) {
	l := &layout{date: -1, time: -1, gpu: -1, host: -1, unique: -1, place: -1, guessed: true}
	numbers := 0
	for i, cell := range cells {
		_, isDate := parseDate(cell)
		_, isLocalDate := parseLocalDate(cell)
		isDate = isDate || isLocalDate
		switch {
		case isDate:
			l.time = i
			continue
		case startsNumber(cell) && strings.HasSuffix(cell, " W"):
			l.powers = append(l.powers, power{cell: i, watts: 1})
		case strings.HasPrefix(cell, "GPU-"), cell == "0" && l.gpu < 0: // a log begins with the GPU of index 0
			l.gpu = i
		}
		if startsNumber(cell) {
			numbers++
		}
	}
	switch {
	case l.time < 0 || numbers == 0:
		return nil, nil //nolint:nilnil // a title is neither a layout nor an error
	case len(l.powers) != 1:
		return nil, errNoHeader
	}
	return l.sized(cells), nil
}

func (l *layout) sized(cells []string) *layout {
	l.width, l.needed = len(cells), max(l.date, l.time, l.gpu, l.host)+1
	for _, p := range l.powers {
		l.needed = max(l.needed, p.cell+1)
	}
	return l
}

// name returns the name of the GPU whose reading p is; empty if the log gives none.
func (l *layout) name(cells []string, p *power) string {
	name := p.gpu
	for _, cell := range [...]int{l.gpu, l.host} {
		if cell >= 0 && name == "" {
			name = cells[cell]
		} else if cell >= 0 {
			name = cells[cell] + ":" + name
		}
	}
	return name
}
