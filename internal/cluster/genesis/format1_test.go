package genesis

import (
	"fmt"
	"hash/crc32"
	"os"
	"reflect"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"splay/internal/cluster/consensus"
	"splay/internal/cluster/controller"
	"splay/internal/cluster/state"
	"splay/internal/daemon/store"
	"splay/internal/power/allocator"
)

// The release 36032d4 wrote these files, and they are never written again. They are one
// controller's data directory and a backup, of a cluster that had been restored once and
// had then run jobs, changed its caps, revoked a token and replaced a controller.
const (
	releasedDirectory = "testdata/36032d4/data"
	releasedBackup    = "testdata/36032d4/backup"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func openReleasedDirectory(t *testing.T) consensus.Stored {
	t.Helper()
	dir := t.TempDir()
	if err := os.CopyFS(dir, os.DirFS(releasedDirectory)); err != nil {
		t.Fatal(err)
	}
	disk, stored, err := store.Open(dir)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = disk.Close() })
	return stored
}

// alone is the ports of a controller that hears from nobody.
type alone struct {
	*testing.T
	raft *consensus.Node
}

func (alone) Send(*consensus.Message)          {}
func (alone) Write(*consensus.Batch)           {}
func (alone) Update(allocator.Update)          {}
func (alone) Aside(_, _ func())                {}
func (a alone) Raft(use func(*consensus.Node)) { use(a.raft) }
func (a alone) Halt(err error)                 { a.Fatal(err) }

func TestAReleasedDirectoryAndBackupOpenWhole(t *testing.T) {
	config := controller.Config{Consensus: consensus.Config{Self: 1, Boot: 1}}
	raft := controller.NewRaft(0, config, openReleasedDirectory(t), alone{})
	c := controller.New(0, config, alone{t, raft})
	raft.Tick(0)
	c.Tick(0)
	const members = "{4 [{1 127.0.0.1:8480 true 1 0 false} {2 127.0.0.1:8482 true 1 0 false} {4 127.0.0.1:8486 true 2 0 false}] 0}"
	if got, cluster := fmt.Sprint(c.Members()), c.Status(0).Cluster; got != members || cluster != 3451518758461699799 {
		t.Errorf("cluster %d has the members %s, want %s", cluster, got, members)
	}

	for source, s := range map[string]*state.State{"directory": c.State(), "backup": must(state.Decode(must(os.ReadFile(releasedBackup))))} {
		jobs, revoked := map[string]*state.Job{}, map[string]bool{}
		for _, job := range s.List(state.Query{Limit: 10}) {
			jobs[job.Name] = job
		}
		for token := range s.Tokens("") {
			revoked[token.Name] = token.Revoked
		}
		done, failed, node := jobs["done"], jobs["failed"], s.NodeByName("n2")
		again, _ := s.Apply(&state.Command{Submit: &state.Submit{Spec: done.Spec, Key: "k1"}})
		for what, pair := range map[string][2]any{
			"jobs":           {fmt.Sprint(done.State, jobs["cancelled"].State, jobs["running"].State, jobs["queued"].State), "done cancelled running queued"},
			"a failed job":   {fmt.Sprint(failed.State, failed.ExitCode, failed.AttemptNumber), "failed 3 2"},
			"a job's spec":   {fmt.Sprint(done.Command, done.Env, done.Labels), "[true] map[A:b] map[x:y]"},
			"a time limit":   {jobs["running"].TimeLimit, 2 * time.Hour},
			"a repeated key": {again, state.Result{Job: done.ID, Duplicate: true}},
			"a node":         {fmt.Sprintln(node.Feeder, node.Reason, node.Hardware.NodeFloor(), node.Hardware.NodePeak()), "1 fan 4.8 kW 16 kW\n"},
			"its task":       {node.Holds(jobs["running"].ID, 1), true},
			"tokens":         {fmt.Sprint(revoked), "map[alice:false bob:true racks:false]"},
			"the book":       {fmt.Sprint(s.Book().Cap, s.Book().Feeders[1].Cap, s.Book().Floors(), s.Book().Voters), "90 kW 40 kW 9.6 kW [1 2 4]"},
		} {
			if pair[0] != pair[1] {
				t.Errorf("the %s, %s: got %v, want %v", source, what, pair[0], pair[1])
			}
		}
	}
}

// This needs no Go name: whatever was stored must be written again under the same key, or
// at the same position, with the same value.
func TestNoStoredNameHasChanged(t *testing.T) {
	compare := func(what string, was, is []byte) {
		if lost := missing(what, items(was), items(is)); lost != "" {
			t.Error(lost)
		}
	}
	stored := openReleasedDirectory(t)
	for what, was := range map[string][]byte{"the snapshot": stored.Snapshot.Data, "the backup": must(os.ReadFile(releasedBackup))} {
		is := must(state.Decode(was)).Encode()
		compare(what, was[:len(was)-crc32.Size], is[:len(is)-crc32.Size])
	}
	recounts := 0
	for _, entry := range stored.Entries {
		if !entry.Change && len(entry.Data) > 0 {
			command := must(state.DecodeCommand(entry.Data))
			compare(fmt.Sprint("entry ", entry.Index), entry.Data, command.Encode())
			recounts += len(command.Recounts)
		}
	}
	if recounts == 0 {
		t.Error("the log holds no lease.Change")
	}
}

// items decodes the CBOR values that follow the format's byte.
func items(data []byte) (values []any) {
	for rest := data[1:]; len(rest) > 0; {
		var value any
		rest = must(cbor.UnmarshalFirst(rest, &value))
		values = append(values, value)
	}
	return values
}

// missing describes a part of was that is has lost. Keys that is has gained are allowed.
func missing(path string, was, is any) string {
	switch was := was.(type) {
	case map[any]any:
		now, _ := is.(map[any]any)
		for key, value := range was {
			if lost := missing(fmt.Sprintf("%s.%v", path, key), value, now[key]); lost != "" {
				return lost
			}
		}
	case []any:
		now, _ := is.([]any)
		if len(now) != len(was) {
			return fmt.Sprintf("%s had %d items, and now has %d", path, len(was), len(now))
		}
		for i := range was {
			if lost := missing(fmt.Sprintf("%s[%d]", path, i), was[i], now[i]); lost != "" {
				return lost
			}
		}
	default:
		if !reflect.DeepEqual(was, is) {
			return fmt.Sprintf("%s was stored as %v, and is now %v", path, was, is)
		}
	}
	return ""
}
