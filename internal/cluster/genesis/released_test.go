package genesis

import (
	"bytes"
	"fmt"
	"os"
	"testing"

	"splay/internal/base/site"
	"splay/internal/cluster/consensus"
	"splay/internal/cluster/controller"
	"splay/internal/cluster/state"
	"splay/internal/daemon/store"
	"splay/internal/power/lease"
)

// openReleased returns a controller that has applied all of a release's data directory, and the backup of the same instant.
func openReleased(t *testing.T, release string) (*controller.Controller, []byte) {
	backup := must(os.ReadFile(release + "/backup"))
	return openDirectory(t, release, backup), backup
}

// openDirectory returns a controller that has applied all of a release's data directory, which must give the backup's state.
func openDirectory(t *testing.T, release string, backup []byte) *controller.Controller {
	dir := t.TempDir()
	must(0, os.CopyFS(dir, os.DirFS(release+"/data")))
	disk, stored, err := store.Open(dir)
	must(0, err)
	t.Cleanup(func() { disk.Close() })
	stored.Ballot.Commit = stored.Entries[len(stored.Entries)-1].Index // as its leader would tell it
	config := controller.Config{Consensus: consensus.Config{Self: 1, Boot: 1}}
	raft := controller.NewRaft(0, config, stored, alone{})
	c := controller.New(0, config, alone{t, raft})
	raft.Tick(0)
	c.Tick(0)
	if !bytes.Equal(c.State().Encode(), backup) {
		t.Error("the directory's snapshot and log do not give the backup, byte for byte")
	}
	return c
}

// The release c5e4e74 wrote these files, and they are never written again. They are one controller's data
// directory and a backup of the same instant. The cluster had been restored once, and used most options.
func TestTheLastReleasesDirectoryAndBackupOpenWhole(t *testing.T) {
	c, backup := openReleased(t, "testdata/c5e4e74")
	const members = "{1 [{1 127.0.0.1:7600 true 1 0 false} {2 127.0.0.1:7602 true 1 0 false} {3 127.0.0.1:7604 true 1 0 false}] 0}"
	if got, cluster := fmt.Sprint(c.Members()), c.Status(0).Cluster; got != members || cluster != 4669902089739847943 {
		t.Errorf("cluster %d has the members %s, want %s", cluster, got, members)
	}

	restored := must(Restore(backup, 1e18, state.KeyIDOf(backup), 0))
	if c.State().Version() != state.V1 || restored.Version() != state.Newest {
		t.Errorf("the directory is of version %d, and the restored cluster of %d", c.State().Version(), restored.Version())
	}
	for source, s := range map[string]*state.State{"directory": c.State(), "backup": restored} {
		jobs, revoked := map[string]*state.Job{}, map[string]bool{}
		for _, job := range s.List(state.Query{Limit: 10}) {
			jobs[job.Name] = job
		}
		for token := range s.Tokens("") {
			revoked[token.Name] = token.Revoked
		}
		done, failed, running, node := jobs["done"], jobs["failed"], jobs["running"], s.NodeByName("n1")
		again, _ := s.Apply(&state.Command{Submit: &state.Submit{Spec: done.Spec, Key: "k1"}})
		for what, pair := range map[string][2]any{
			"jobs":           {fmt.Sprint(done.State, jobs["cancelled"].State, running.State, s.Count(state.Queued)), "done cancelled running 2"},
			"a failed job":   {fmt.Sprint(failed.State, failed.ExitCode, failed.AttemptNumber), "failed 3 2"},
			"a job's spec":   {fmt.Sprint(done.Command, done.Env, done.Labels), "[echo hello] map[A:b] map[x:y]"},
			"its options":    {fmt.Sprintln(running.Model, running.TimeLimit, running.GracePeriod(), running.RequeueAfter, running.Preemptible), "h100 2h0m0s 30s 10m0s true\n"},
			"its priorities": {fmt.Sprint(running.Priority, running.PriorityForWatts()), "2 3"},
			"a repeated key": {again, state.Result{Job: done.ID, Duplicate: true}},
			"a node":         {fmt.Sprintln(node.Model, node.Hardware.NodeFloor(), node.Hardware.SensorError, node.Holds(running.ID, 1)), "H100 5.396 kW 0.05 true\n"},
			"other nodes":    {fmt.Sprintln(s.NodeByName("n2").Reason, s.NodeByName("n3").Mode), "fan adopt\n"},
			"tokens":         {fmt.Sprint(revoked), "map[alice:false bob:true racks:false]"},
			"a quota":        {s.Allowance("alice"), state.Allowance{Accelerators: 12, Priority: 5, PowerPriority: 5}},
			"caps":           {fmt.Sprint(s.Book().Cap, s.Book().Surge.Ratio, s.Book().Feeders[1].Cap, s.Book().Feeders[1].Surge.Ratio), "90 kW 1.25 40 kW 1.1"},
			"the rest":       {fmt.Sprint(s.Swing().NoBallast, s.Allocators()), "true map[101:127.0.0.1:7620]"},
		} {
			if pair[0] != pair[1] {
				t.Errorf("the %s, %s: got %v, want %v", source, what, pair[0], pair[1])
			}
		}
	}
}

// The release 064e19d wrote these files in the same way, for a cluster of one controller and two nodes.
func TestADirectoryAndBackupOfFormat2OpenWhole(t *testing.T) {
	c, backup := openReleased(t, "testdata/064e19d")
	restored := must(Restore(backup, 2e18, state.KeyIDOf(backup), 0))
	if c.State().Version() != state.V2 || restored.Version() != state.Newest {
		t.Errorf("the directory is of version %d, and the restored cluster of %d", c.State().Version(), restored.Version())
	}
	for source, s := range map[string]*state.State{"directory": c.State(), "backup": restored} {
		revoked := map[string]bool{}
		for token := range s.Tokens("") {
			revoked[token.Name] = token.Revoked
		}
		done, failed, running, node := s.Job(1), s.Job(2), s.Job(3), s.NodeByName("n1")
		again, _ := s.Apply(&state.Command{Submit: &state.Submit{Spec: done.Spec, Key: "k1"}})
		for what, pair := range map[string][2]any{
			"jobs":           {fmt.Sprint(done.State, s.Job(4).State, running.State, s.Count(state.Queued)), "done cancelled running 2"},
			"a failed job":   {fmt.Sprint(failed.State, failed.ExitCode, failed.AttemptNumber, failed.NodesOf(1)), "failed 3 2 [2]"},
			"a job's spec":   {fmt.Sprint(done.Command, done.Env, done.Labels), "[echo hello] map[A:b] map[x:y]"},
			"its options":    {fmt.Sprint(running.TimeLimit, running.GracePeriod(), running.RequeueAfter, running.Preemptible), "2h0m0s 30s 10m0s true"},
			"a bill":         {done.Joules > 0 && s.User("alice").Joules >= done.Joules+failed.Joules, true},
			"a repeated key": {again, state.Result{Job: done.ID, Duplicate: true}},
			"a claimed task": {node.Holds(running.ID, 1) && len(node.Claims) == 1, true},
			"a drained node": {s.NodeByName("n2").Reason, "fan"},
			"tokens":         {fmt.Sprint(revoked), "map[alice:false bob:true racks:false]"},
			"a quota":        {s.Allowance("alice").Accelerators, 24},
			"limits":         {fmt.Sprint(s.Book().Cap, s.Swing().Budget), "80 kW 200 kW"},
		} {
			if pair[0] != pair[1] {
				t.Errorf("the %s, %s: got %v, want %v", source, what, pair[0], pair[1])
			}
		}
	}
}

// Format 2 has no allocations, but the nodes may have been given some since the backup, and be cut off with them.
func TestACutIsNotInForceBesideTheSilentNodesOfABackupOfFormat2(t *testing.T) {
	backup := must(os.ReadFile("testdata/064e19d/backup"))
	s := must(Restore(backup, 2e18, state.KeyIDOf(backup), 0))
	apply := func(command state.Command) {
		t.Helper()
		command.At = 2e18
		if result, _ := s.Apply(&command); result.Refusal != nil {
			t.Fatal(result.Refusal)
		}
	}
	heard := s.NodeByName("n1")
	apply(state.Command{Enrol: new(heard.NodeSpec), Settles: true})
	cut := s.Book().Floors() + 1000
	apply(state.Command{SetCap: &state.SetCap{Watts: cut}})
	for id, page := range s.Book().Feeders {
		feeder, epoch := site.FeederID(id), page.Epoch+1
		done := lease.Change{Step: lease.Done, Feeder: feeder, Epoch: epoch}
		if feeder == heard.Feeder {
			done.Confirmed = heard.Weight()
		}
		apply(state.Command{Recounts: []lease.Change{
			{Step: lease.Open, Feeder: feeder, Epoch: epoch, Allots: true}, {Step: lease.Close, Feeder: feeder, Epoch: epoch}, done,
		}})
		if s.Book().Feeders[id].Epoch != epoch {
			t.Fatalf("feeder %d has not been recounted", id)
		}
	}
	if told, _ := s.CapsInForce(); told != 0 && told <= cut {
		t.Errorf("a cap of %v is said to be in force, though n2 has not reported", told)
	}
}
