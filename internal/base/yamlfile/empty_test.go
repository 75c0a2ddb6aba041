package yamlfile

import (
	"strings"
	"testing"
)

func TestAnEmptyFieldIsRefusedAtAnyDepth(t *testing.T) {
	options := Options{MayBeEmpty: []string{"env"}, Verbatim: []string{"command"}, RefuseBlank: true}
	for text, want := range map[string]string{
		"mode:\n":                       "line 1: mode: has no value",
		"list: []\nmode: ~":             "line 2: mode: has no value",
		`{"mode": null}`:                "line 1: mode: has no value",
		`mode: ""`:                      "line 1: mode: has no value",
		"hardware:\n":                   "line 1: hardware: has no value",
		"hardware:\n  env: # to come\n": "line 2: env: has no value",
		"list:\n  - a\n  -\n":           "line 3: an item of this list is empty",
		"command:\n":                    "line 1: command: has no value",
		"env:\n":                        "",
		"env: {A: , B: ''}":             "",
		"command: [echo, null]":         "",
		"list: [a, '']":                 "",
	} {
		var into struct {
			Mode          string
			List, Command []string
			Env, Hardware map[string]string
		}
		err := options.Decode([]byte(text), &into)
		if (err == nil) != (want == "") || err != nil && !strings.HasPrefix(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", text, err, want)
		}
	}
}
