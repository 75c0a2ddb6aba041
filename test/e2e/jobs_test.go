package e2e

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAnAgentThatIsRefusedLeavesTheNodesJobsAlone(t *testing.T) {
	s := newSingle(t)
	s.token("enrol", "enrol")
	agent := s.agent("n")
	s.shows("nodes", "ready")
	s.run("submit --gpus 1 --dir / -- sh -c", "trap 'echo stopped; exit' TERM; echo up; sleep 600 & wait")
	s.shows("logs 1", "up")
	agent.stop()
	record, kept := filepath.Join(s.dir, "n", "node.json"), filepath.Join(s.dir, "kept.json")
	move := func(from, to string) {
		if err := os.Rename(from, to); err != nil {
			t.Fatal(err)
		}
	}
	move(record, kept)
	s.refuses("agent --config n.yaml", "another machine")
	if results, _ := filepath.Glob(filepath.Join(s.dir, "n", "tasks", "1.1", "result.*")); len(results) != 1 || filepath.Ext(results[0]) != ".draft" {
		t.Errorf("the task has ended or is forgotten: its results are %v", results)
	}
	move(kept, record)
	s.agent("n")
	s.run("cancel 1")
	s.shows("logs 1", "up\nstopped")
}

func TestARevokedNodeIsRemovedOnlyOnceItIsSilent(t *testing.T) {
	s := newSingle(t)
	s.token("enrol", "enrol")
	agent := s.agent("n")
	s.shows("nodes", "ready")
	s.run("nodes revoke n")
	s.controller.stop() // it forgets the node's key
	s.controller = s.start("controller --config c.yaml")
	s.shows("nodes", "revoked")
	s.refuses("nodes remove n --powered-off", "not powered off")
	agent.stop()
	s.run("nodes remove n --powered-off")
}
