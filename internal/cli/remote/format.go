package remote

import (
	"fmt"
	"io"
	"math"
	"regexp"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"

	"google.golang.org/protobuf/types/known/timestamppb"

	pb "splay/api/splayv1"
	"splay/internal/base/site"
)

// Plain returns text as one line that a terminal shows and does not obey.
func Plain(text string) string { return strings.Map(visible, text) }

func visible(r rune) rune {
	const controlPictures = '\u2400'
	switch {
	case r < ' ':
		return controlPictures + r
	case unicode.IsControl(r) || unicode.Is(unicode.Bidi_Control, r):
		return unicode.ReplacementChar
	}
	return r
}

// table aligns rows of cells. Every cell passes through [Plain].
type table struct{ *tabwriter.Writer }

// newTable starts a table, under the headings if there are any.
func newTable(out io.Writer, headings ...any) table {
	t := table{tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)}
	if len(headings) > 0 {
		t.row(headings...)
	}
	return t
}

// row adds a row. An empty cell is a dash, unless it is the last.
func (t table) row(cells ...any) {
	texts := make([]string, len(cells))
	for i, cell := range cells {
		if texts[i] = Plain(fmt.Sprint(cell)); texts[i] == "" && i < len(cells)-1 {
			texts[i] = "-"
		}
	}
	fmt.Fprintln(t, strings.Join(texts, "\t"))
}

// field adds a name and a value, unless the value is empty.
func (t table) field(name, value string) {
	if value != "" {
		t.row(name+":", value)
	}
}

// when returns text if condition holds, and otherwise nothing.
func when(condition bool, format string, args ...any) string {
	if !condition {
		return ""
	}
	return fmt.Sprintf(format, args...)
}

// word turns JOB_STATE_RUNNING into running.
func word(value fmt.Stringer) string {
	name := value.String()
	return strings.ToLower(name[strings.LastIndex(name, "_")+1:])
}

func watts(w float64) string { return site.Watts(math.Round(w)).String() }

func energy(joules float64) string {
	switch hours := joules / 3600; {
	case hours >= 1e6:
		return fmt.Sprintf("%.2f MWh", hours/1e6)
	case hours >= 1e3:
		return fmt.Sprintf("%.2f kWh", hours/1e3)
	default:
		return fmt.Sprintf("%.1f Wh", hours)
	}
}

// seconds shows a span to about three figures.
func seconds(s float64) string {
	d := pb.Duration(s)
	switch {
	case d >= time.Minute:
		return d.Round(time.Second).String()
	case d >= time.Second:
		return d.Round(10 * time.Millisecond).String()
	}
	return d.Round(time.Millisecond).String()
}

func age(s *float64) string {
	if s == nil {
		return "age unknown"
	}
	return seconds(*s) + " old"
}

func instant(t *timestamppb.Timestamp) string {
	return when(t != nil, "%s", t.AsTime().Local().Format(time.DateTime))
}

func percent(part float64) string { return fmt.Sprintf("%.0f%%", 100*part) }

// ranges shows rising numbers as 0-3,6.
func ranges[N uint32 | uint64](numbers []N) string {
	var parts []string
	for i := 0; i < len(numbers); i++ {
		first := numbers[i]
		for i+1 < len(numbers) && numbers[i+1] == numbers[i]+1 {
			i++
		}
		parts = append(parts, fmt.Sprint(first, when(numbers[i] != first, "-%d", numbers[i])))
	}
	return strings.Join(parts, ",")
}

// bars draws values from low to high as a line of blocks.
func bars(values []float64, low, high float64) string {
	blocks := []rune("▁▂▃▄▅▆▇█")
	var line strings.Builder
	for _, value := range values {
		part := 0.0
		if high > low {
			part = min(max((value-low)/(high-low), 0), 1)
		}
		line.WriteRune(blocks[int(math.Round(part*float64(len(blocks)-1)))])
	}
	return line.String()
}

var bareWord = regexp.MustCompile(`^[\w@%+=:,./-]+$`)

// commandLine shows a command with the bounds of its words clear.
func commandLine(words []string) string {
	shown := make([]string, len(words))
	for i, w := range words {
		if shown[i] = w; !bareWord.MatchString(w) {
			shown[i] = strconv.Quote(w)
		}
	}
	return strings.Join(shown, " ")
}
