package wiringfile

import (
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/base/wiring"
)

const sample = `hard: 2MW
surge: 1.25x10s
limits:
  - name: substation
    hard: 1.5 MW
    limits:
      - name: row-1
        feeder: 01
        hard: 600kW
        limits:
          - &rack
            name: 007
            hard: 90000
            surge: 1.1× for 1m
            nodes: gpu[01-02]
          - <<: *rack
            name: "rack: b"
            nodes: [gpu03, "gpu[04-05]"]
`

func read(t *testing.T, text string) *wiring.Tree {
	t.Helper()
	x, err := Read([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	for i := range x.Limits {
		x.Limits[i].Line, x.Limits[i].Nodes = 0, strings.Fields(strings.ReplaceAll(strings.Join(x.Limits[i].Nodes, " "), ",", " "))
	}
	return x.Tree
}

func TestAFileIsReadAndWrittenBack(t *testing.T) {
	rating, none := site.Surge{Ratio: 1.1, Duration: time.Minute}, []string{}
	want := &wiring.Tree{Hard: 2e6, Surge: site.Surge{Ratio: 1.25, Duration: 10 * time.Second}, Limits: []wiring.Limit{
		{Name: "substation", Depth: 1, Hard: 1.5e6, Nodes: none},
		{Name: "row-1", Depth: 2, Hard: 6e5, Feeder: new(site.FeederID(1)), Nodes: none},
		{Name: "007", Depth: 3, Hard: 9e4, Surge: rating, Nodes: []string{"gpu[01-02]"}},
		{Name: "rack: b", Depth: 3, Hard: 9e4, Surge: rating, Nodes: []string{"gpu03", "gpu[04-05]"}},
	}}
	for _, text := range []string{sample, "\ufeff" + strings.ReplaceAll(sample, "\n", "\r\n"), Format(want)} {
		if got := read(t, text); !reflect.DeepEqual(got, want) {
			t.Errorf("got %+v from\n%s", got, text)
		}
	}
	if got := read(t, Format(&wiring.Tree{})); !reflect.DeepEqual(got, &wiring.Tree{}) {
		t.Errorf("got %+v", got)
	}
}

func TestAFaultIsNamedWithItsLine(t *testing.T) {
	for _, c := range [][3]string{
		{"hard: 600kW", "hard: 600kVA", `line 9: hard: "600kVA" is not power`},
		{"hard: 600kW", "hard: 0", "line 9: hard: 0 is not between"},
		{"hard: 600kW", "hard: [1]", "line 9: limits.limits.hard: want one value"},
		{"hard: 600kW", "hrad: 600kW", "line 9: limits.limits.hrad: there is no such field"},
		{"hard: 600kW", "surge: none", `line 7: limit "row-1": it needs a hard limit`},
		{"name: row-1", "surge: none", "line 9: a limit here has no name"},
		{"name: row-1", "name: substation", `line 7: limit "substation": the name is already taken (line 4)`},
		{"1.1× for 1m", "0.9x1s", "line 14: surge: the ratio must be over 1"},
		{"hard: 2MW", "", "line 2: surge: a rating needs a hard limit"},
		{"feeder: 01", "feeder: A", `line 8: feeder: "A" is not a whole number`},
		{"feeder: 01", "feeder: 350", `line 7: limit "row-1": feeder: 350 is not under 350`},
		{"hard: 90000", "hard: 90000\n            feeder: 2", `line 12: limit "007": a feeder cannot lie beneath another, and "row-1" (line 7) is one`},
		{"hard: 1.5 MW", "hard: 1.5 MW\n    nodes: gpu09", `line 4: limit "substation": nodes: it lies above the feeders`},
		{"limits:\n  - name: substation", "limits:\n  - {name: lone, hard: 1}\n  - name: substation", `line 4: limit "lone": it is on no feeder`},
		{"[gpu03,", "[gpu02,", `line 17: limit "rack: b": nodes: gpu02 is already beneath "007" (line 12)`},
		{"gpu[01-02]", "gpu[02-01]", `line 12: limit "007": nodes: "gpu[02-01]": the range 02-01 runs backwards`},
		{"gpu[01-02]", "gpu[0-99999999]", "over 200000 nodes"},
		{`"gpu[04-05]"`, "gpu[04-05]", "put a range of nodes in quotes"},
		{sample, "hard: 1MW", "`limits: []`"},
		{sample, "\n", "empty"},
		{sample, strings.Repeat(" ", wiring.MaxFileBytes+1), "8 MiB"},
		{sample, "limits: " + strings.Repeat("[{name: a, hard: 1, limits: ", 17) + "[]" + strings.Repeat("}]", 17), "17 levels deep"},
	} {
		text := strings.Replace(sample, c[0], c[1], 1)
		for i := 0; strings.Contains(text, "name: a,"); i++ {
			text = strings.Replace(text, "name: a,", fmt.Sprint("name: a", i, ","), 1)
		}
		if _, err := Read([]byte(text)); err == nil || !strings.Contains(err.Error(), c[2]) {
			t.Errorf("with %.40q: got %v, want %q", c[1], err, c[2])
		}
	}
}
