package yamlfile

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"splay/internal/base/site"
)

func TestErrorsNameTheLineAndTheField(t *testing.T) {
	for text, want := range map[string]string{
		"a: 1\nb:\n  c: x\n":      "line 3: b.c: want a number, not `x`",
		"b:\n  c: 1\na: [1]\n":    "line 3: a: want a whole number, not a list",
		"b:\n  c: 1\n  d: 2\n":    "line 3: b.d: there is no such field",
		`{"b": {"c": 1}, "z": 1}`: "line 1: z: there is no such field",
		"a: '1'":                  "line 1: a: want a whole number, not text in quotes",
		"w: 2.5kW":                "line 1: w: want a number of watts, with no unit, not `2.5kW`",
		"a:\u00a01\nw: 2":         "line 2: mapping values are not allowed in this context; a colon is followed by a no-break space, which must be a plain one",
		"just words":              "line 1: want fields, each as NAME: VALUE",
		" \n":                     "the file is empty",
	} {
		var into struct {
			A int
			W *site.Watts
			B struct{ C float64 }
		}
		if err := Decode([]byte(text), &into); err == nil || err.Error() != want {
			t.Errorf("%q: got %v, want %s", text, err, want)
		}
	}
}

func TestEveryEscapeOfJSON(t *testing.T) {
	var into struct{ A string }
	if err := Decode([]byte(`{"a": "\u00e9 \ud83d\ude80 \/ \\ud83d\\ude80 \" \n"}`), &into); err != nil || into.A != "é 🚀 / \\ud83d\\ude80 \" \n" {
		t.Errorf("got %q, %v", into.A, err)
	}
}

type job struct {
	Command     []string
	Env, Labels map[string]string
}

func TestAWordThatYAMLWouldDropIsRefused(t *testing.T) {
	for text, word := range map[string]string{
		"command:\n  - ! grep -q nan": "!", "env: {}\ncommand: [find, ., ! , -name, x]": "!", "env:\n  A: !s3cret": "!s3cret",
		"env:\n  A: !ENV ${HOME}/x": "!ENV", "env:\n  A: !!x y": "!!x", "env:\n  A: &abc": "&abc", "\nenv: !include {A: b}": "!include",
	} {
		want := fmt.Sprintf("line 2: YAML does not take %q as text; put the value in quotes", word)
		if err := Decode([]byte(text), new(job)); err == nil || err.Error() != want {
			t.Errorf("%q: got %v, want %s", text, err, want)
		}
	}
	var into job
	err := Decode([]byte(`command: ["!", '&a', !!str 1, a!, &e "", *e]`), &into)
	if got := fmt.Sprintf("%q", into.Command); err != nil || got != `["!" "&a" "1" "a!" "" ""]` {
		t.Errorf("got %s, %v", got, err)
	}
}

func TestJSONWithAByteOrderMarkIsReadAlike(t *testing.T) {
	const text = `{"command": ["\ud83d\ude80"]}`
	wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
	for _, saved := range []string{"\ufeff" + text, wide} {
		var into job
		if err := Decode([]byte(saved), &into); err != nil || fmt.Sprint(into.Command) != "[🚀]" {
			t.Errorf("%q: got %q, %v", saved, into.Command, err)
		}
	}
	if err := Decode([]byte(strings.Replace(wide, "8\x00", "\x00\xd8", 1)), new(job)); err == nil {
		t.Error("half a surrogate pair was taken")
	}
}

func TestAliasesAndMergesWork(t *testing.T) {
	var into job
	err := Decode([]byte("env: &e {A: &a x}\nlabels: {<<: *e, B: *a}\ncommand: [*a, *a]"), &into)
	if got := fmt.Sprint(into); err != nil || got != "{[x x] map[A:x] map[A:x B:x]}" {
		t.Errorf("got %s, %v", got, err)
	}
}

func TestASmallFileCannotStandForALargeOne(t *testing.T) {
	merges := "env: &m0 {A: x}\nlabels:\n  <<:\n"
	for i := range 60 {
		merges += fmt.Sprintf("  - &m%d {<<: [*m%d, *m%[2]d]}\n", i+1, i)
	}
	for name, test := range map[string]struct{ text, want string }{
		"a long text":    {"command: [&a " + strings.Repeat("x", 500_000) + strings.Repeat(", *a", 900) + "]", "over 1 MiB"},
		"nested merges":  {merges, "over 1 MiB"},
		"a cycle":        {"command: &a [*a]", "inside its own anchor"},
		"a repeated key": {"env:\n" + strings.Repeat(" a:\n", 4000), `line 3: "a" is already given on line 2`},
		"many keys":      {"env:\n" + strings.Repeat(" a:\n", 50_000), "over the limit of 4096"},
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		err := Decode([]byte(test.text), new(job))
		runtime.ReadMemStats(&after)
		if used := after.TotalAlloc - before.TotalAlloc; err == nil || !strings.Contains(err.Error(), test.want) || used > 200<<20 {
			t.Errorf("%s: got %.200v, with %d MiB of memory", name, err, used>>20)
		}
	}
}

func TestLeadingZerosAreNotOctal(t *testing.T) {
	var into struct {
		W     site.Watts
		N     []int
		F     float64
		Name  string
		Peers map[site.ControllerID]string
	}
	err := Decode([]byte("w: 02500\nn: [0, 00, -010, 09, 0o10, 0x10]\nf: 010\nname: 007\npeers: {010: 010}"), &into)
	if got := fmt.Sprint(int(into.W), into.N, into.F, " ", into.Name, into.Peers); err != nil || got != "2500 [0 0 -10 9 8 16] 10 007map[10:010]" {
		t.Errorf("got %s, %v", got, err)
	}
}

func TestAFileOfCommentsIsRefused(t *testing.T) {
	if err := Decode([]byte("# nothing yet\n"), new(job)); err == nil {
		t.Error("it was read")
	}
}

func TestAFieldIsSalvagedFromAFileWithAMistake(t *testing.T) {
	for file, want := range map[string]string{
		"mode: adopt # was shadow\nbogus: 1":     "adopt",
		"# mode: shadow\nname: shadow\nbogus: 1": "",
		"{bogus: 1, \"mode\": 'shadow'}":         "shadow",
		"mode: shadow\nhardware:\n\tbase_w: 1":   "shadow",
		"list: [a\nmode: shadow\r\n":             "shadow",
		"hardware:\n  mode: shadow\n\tbase_w: 1": "",
		"mode: shadow\nmode: adopt":              "",
		"mode: shadow\nmode: shadow":             "shadow",
		"mode: [shadow]":                         "",
		"":                                       "",
	} {
		if got := Salvage([]byte(file), "mode"); got != want {
			t.Errorf("from %q: got %q, want %q", file, got, want)
		}
	}
}
