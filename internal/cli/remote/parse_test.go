package remote

import (
	"slices"
	"strings"
	"testing"
	"time"
	"unicode"
	"unicode/utf16"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	pb "splay/api/splayv1"
	"splay/internal/base/bounded"
)

func TestParseTimeLimit(t *testing.T) {
	const day = 24 * time.Hour
	for text, want := range map[string]time.Duration{
		"90": 90 * time.Minute, "5:30": 330 * time.Second, "1:30:00": 90 * time.Minute, "2-12": 60 * time.Hour, "0": 0,
		"2-12:30": 60*time.Hour + 30*time.Minute, "1-0:0:5": day + 5*time.Second, "2h30m": 150 * time.Minute, "3d": 3 * day, "1d 12h": 36 * time.Hour,
	} {
		if got, err := parseTimeLimit(text); got != want || err != nil {
			t.Errorf("%q: got %v, %v", text, got, err)
		}
	}
	for _, text := range []string{"", "1.5", "-1h", "1d-1h", "1:2:3:4", "soon", "99999999999h", "2d5"} {
		if got, err := parseTimeLimit(text); err == nil {
			t.Errorf("%q: got %v", text, got)
		}
	}
}

func TestPlainTextCannotSteerATerminal(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		text := string(rapid.SliceOf(rapid.Byte()).Draw(t, "bytes")) + rapid.String().Draw(t, "text")
		if shown := Plain(text + "\x1b[2J\u009b\u202e"); strings.ContainsFunc(shown, func(r rune) bool { return unicode.IsControl(r) || r == '\u202e' }) {
			t.Fatalf("%q", shown)
		}
	})
	if got := Plain("données 訓練"); got != "données 訓練" {
		t.Errorf("ordinary text became %q", got)
	}
}

func read(text string) (*pb.JobSpec, error) {
	job, err := readJobFile("-", strings.NewReader(text))
	if err != nil {
		return nil, err
	}
	return job.spec()
}

func TestJobFilesAsPeopleSaveThem(t *testing.T) {
	const text = "name: 007\ngpus: 16\ntime: 1:30:00\ndir: /srv\ncommand: [train, --lr, 1e-3, no, null]\nenv:\n  SEED: 010\n  FAST: yes\n  RATE: 1.10\n"
	want := &pb.JobSpec{
		Name: "007", Gpus: 16, TimeLimitS: 5400, Dir: "/srv", Command: []string{"train", "--lr", "1e-3", "no", "null"},
		Env: map[string]string{"SEED": "010", "FAST": "yes", "RATE": "1.10"},
	}
	var wide []byte
	for _, unit := range utf16.Encode([]rune("\ufeff" + text)) {
		wide = append(wide, byte(unit), byte(unit>>8))
	}
	for name, saved := range map[string]string{
		"plain": text, "Notepad": "\ufeff" + strings.ReplaceAll(text, "\n", "\r\n"), "PowerShell": string(wide), "as a document": "---\n" + text + "...\n",
		"JSON with tabs": "{\n\t\"name\": \"007\", \"gpus\": 16, \"time\": 90, \"dir\": \"/srv\",\n\t\"command\": [\"train\", \"--lr\", \"1e-3\", \"no\", \"null\"],\n" +
			"\t\"env\": {\"SEED\": \"010\", \"FAST\": \"yes\", \"RATE\": 1.10}\n}",
	} {
		if got, err := read(saved); err != nil || !proto.Equal(got, want) {
			t.Errorf("%s: got %v, %v", name, got, err)
		}
	}
	if got, err := read("gpus: 1\ncommand: echo $RANK > out"); err != nil || !slices.Equal(got.GetCommand(), []string{"/bin/sh", "-c", "echo $RANK > out"}) {
		t.Errorf("a command for the shell: got %v, %v", got, err)
	}
}

func TestABadJobFileNamesTheField(t *testing.T) {
	for text, want := range map[string]string{
		"gpu: 4":                              "gpu",
		"command: [a]":                        "gpus",
		"gpus: 4":                             "command",
		"gpus: many\ncommand: [a]":            "gpus",
		"gpus: -1\ncommand: [a]":              "gpus",
		"gpus: 1.5\ncommand: [a]":             "gpus",
		"gpus: 1\ngpus: 2\ncommand: [a]":      "gpus",
		"gpus: 1\ncommand: [a]\ntime: soon":   "time",
		"gpus: 1\ncommand: [a, {b: c}]":       "word 2",
		"gpus: 1\ncommand: [a]\nenv: [A=b]":   "env",
		"gpus: 1\ncommand: [a]\n---\ngpus: 2": "document",
		"#!/bin/sh\n#SBATCH --gpus 8":         "script",
		"":                                    "empty",
		strings.Repeat("#", bounded.Small+1):  "limit",
	} {
		if got, err := read(text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.40q: got %v, %v; want an error about %s", text, got, err, want)
		}
	}
}

func TestAnArraysIndexNeverWrapsRound(t *testing.T) {
	for _, text := range []string{"1000000000", "4294967296", "1,4294967297-4294967298", "0-18446744073709551615", "18446744073709551616"} {
		if indexes, err := parseArray(text); err == nil {
			t.Errorf("%s is taken for %v", text, indexes)
		}
	}
}
