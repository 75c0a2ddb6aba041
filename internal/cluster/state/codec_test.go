package state

import (
	"bytes"
	"encoding/hex"
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"splay/internal/base/site"
	"splay/internal/power/lease"
	"splay/internal/power/wire"
)

var write = flag.Bool("write", false, "write the fixtures of a new format")

// history uses every command and leaves a record of every kind.
func history(t *testing.T) *rig {
	r := newRig(t, 4)
	r.SetVersion(V0)
	r.SetVoters([]site.ControllerID{1, 2, 3})
	r.log = nil
	r.ok(Command{By: "ops", SetCap: &SetCap{Watts: 60_000, Reason: "contract", Key: "c"}})
	r.ok(Command{By: "ops", SetCap: &SetCap{Watts: 40_000, Feeder: new(site.FeederID(0))}})
	r.ok(Command{Enrol: &NodeSpec{Name: "big", Address: "big:7", Feeder: 2, Proof: "p", Hardware: site.Hardware{
		Accelerators: 4, Base: 900, Peak: 700, Floor: 200, Idle: 70, Overshoot: 0.05,
		Actuation: time.Second, SensorLag: time.Millisecond, SensorAverage: time.Minute, SensorNoise: 0.01,
	}}})
	r.ok(Command{Recounts: []lease.Change{{Step: lease.Open, Epoch: 1, Share: 1000}}})
	r.ok(Command{By: "ops", IssueToken: &Token{ID: "t", Role: "user", Name: "ada", Expires: 2e18}})
	r.ok(Command{By: "ops", RevokeToken: &RevokeToken{ID: "t"}})
	r.ok(Command{Origin: Origin{Run: 5, Seq: 1}, Submit: &Submit{Key: "k", Spec: Spec{
		Name: "train", User: "ada", Priority: -2, Accelerators: 16, Command: []string{"python", "é.py"},
		Env: map[string]string{"B": "2", "A": "1"}, Dir: "/w", TimeLimit: time.Second, Retries: 3, Labels: map[string]string{"l": "v"},
	}}})
	r.start(1, 1, 2)
	r.ok(Command{Offsets: []SetOffset{{Job: 1, Seq: 1, Delay: time.Second, From: r.now}}, Energy: []Energy{{Job: 1, Joules: 9}}})
	r.ok(Command{Overruns: []Overrun{{Job: 1, Attempt: 1}}})
	r.start(r.ok(submission(8)).Job, 3)
	r.end(2, 3, wire.TaskFailed, 3)
	r.ok(Command{Cancel: &Cancel{Job: r.ok(submission(1)).Job}})
	r.ok(submission(1))
	r.ok(Command{Drain: &Drain{Node: 3, Reason: "fan"}})
	r.ok(Command{RevokeNode: &RevokeNode{Node: 3}})
	r.ok(Command{RemoveNode: &RemoveNode{Node: 4}})
	return r
}

// The fixtures are what format 1 wrote. Every later release must open them, so
// they are never written again: a new format gets files of its own.
func TestFormat1StillOpens(t *testing.T) {
	const snapshotFile, logFile = "testdata/format1.snapshot", "testdata/format1.log"
	want := history(t)
	if *write {
		var log bytes.Buffer
		for _, data := range want.log {
			fmt.Fprintf(&log, "%x\n", data)
		}
		must(0, os.WriteFile(logFile, log.Bytes(), 0o600))
		must(0, os.WriteFile(snapshotFile, want.Encode(), 0o600))
	}
	opened, err := Decode(must(os.ReadFile(snapshotFile)))
	if err != nil {
		t.Fatal(err)
	}
	replayed := newRig(t, 4)
	replayed.SetVersion(V0)
	replayed.SetVoters([]site.ControllerID{1, 2, 3})
	for line := range strings.FieldsSeq(string(must(os.ReadFile(logFile)))) {
		command, err := DecodeCommand(must(hex.DecodeString(line)))
		if err != nil {
			t.Fatal(err)
		}
		replayed.Apply(command)
	}
	records := func(s *State) []any {
		return []any{s.head, s.jobs.Values(), s.nodes.Values(), s.users.Values(), s.tokens.Values()}
	}
	for name, got := range map[string]*State{"snapshot": opened, "log": replayed.State} {
		if diff := cmp.Diff(records(want.State), records(got), cmpopts.EquateEmpty()); diff != "" {
			t.Errorf("the %s gives another state:\n%s", name, diff)
		}
	}
}

func TestDamageIsNoticed(t *testing.T) {
	whole := history(t).Encode()
	for i := range whole {
		damaged := bytes.Clone(whole)
		damaged[i] ^= 4
		for _, data := range [][]byte{damaged, whole[:i]} {
			if _, err := Decode(data); err == nil {
				t.Fatalf("damage at byte %d passed", i)
			}
		}
	}
	if _, err := DecodeCommand([]byte{1, 0xa1, 0x18, 99, 1}); err == nil {
		t.Error("a command of a later release passed")
	}
}

// target is a site of 50,000 nodes with 30,000 running and 100,000 queued jobs of 1,000 users.
func target(b *testing.B) *State {
	s := newRig(b, 50_000).State
	for i := range 130_000 {
		result, _ := s.Apply(typical(i))
		if i < 30_000 {
			s.Place(0, &Start{Job: result.Job, Attempt: 1, Placement: []Piece{{Node: site.NodeID(i + 1), Slots: 0xff}}})
		}
	}
	return s
}

func typical(i int) *Command {
	return &Command{Submit: &Submit{Key: fmt.Sprintf("%032d", i), Spec: Spec{
		Name: fmt.Sprint("run-", i), User: fmt.Sprint("user", i%1000), Accelerators: 8, Command: []string{"python", "train.py", "--seed", fmt.Sprint(i)},
	}}}
}

func BenchmarkAtTheTarget(b *testing.B) {
	s := target(b)
	snapshot, next := s.Encode(), 200_000
	b.Logf("the snapshot is %d MB", len(snapshot)/1e6)
	for _, c := range []struct {
		name string
		do   func(*State)
	}{
		{"Clone", func(s *State) { s.Clone() }},
		{"Encode", func(s *State) { s.Encode() }},
		{"Decode", func(*State) { must(Decode(snapshot)) }},
		{"ListPage", func(s *State) { s.List(Query{Newest: true, After: 90_000, Limit: 1000}) }},
		{"SubmitAndCancel", func(s *State) {
			next++
			result, _ := s.Apply(must(DecodeCommand(typical(next).Encode())))
			s.Apply(&Command{Cancel: &Cancel{Job: result.Job}})
		}},
	} {
		b.Run(c.name, func(b *testing.B) {
			for own := s.Clone(); b.Loop(); {
				c.do(own)
			}
		})
	}
}
