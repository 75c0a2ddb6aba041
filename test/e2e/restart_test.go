package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
)

// Each rank says where it runs. Rank 1 fails once the test has made a file that is named for the attempt.
const ranks = `echo "$SPLAY_ATTEMPT $RANK" >>"$0/began"
for i in $(seq 6000); do
	test "$RANK" = 1 && test -e "$0/crash-$SPLAY_ATTEMPT" && exit 1
	sleep 0.1
done`

// A gang of two nodes has a spare, on which a preemptible job runs. Other jobs wait for any room, and would never give it back.
func TestAGangRestartsInPlaceAndThenOnItsSpareWhileTheQueueIsFull(t *testing.T) {
	s := newSingle(t)
	s.token("enrol", "enrol")
	agents := map[string]*daemon{}
	for _, name := range []string{"a", "b", "c"} {
		agents[name] = s.agent(name)
	}
	s.eventually("all nodes are ready", func() bool { return strings.Count(s.run("nodes"), "ready") == len(agents) })
	s.run("swing set 10MW")
	marks := filepath.Join(s.dir, "marks")
	if err := os.Mkdir(marks, 0o700); err != nil {
		t.Fatal(err)
	}
	if err := os.Chmod(marks, 0o777); err != nil {
		t.Fatal(err)
	}
	// awaitAttempt returns the nodes of the gang's ranks, once both have begun an attempt.
	awaitAttempt := func(attempt int) (nodes []string) {
		s.eventually(fmt.Sprint("both ranks begin attempt ", attempt), func() bool {
			began, _ := os.ReadFile(filepath.Join(marks, "began"))
			return strings.Contains(string(began), fmt.Sprintln(attempt, 0)) && strings.Contains(string(began), fmt.Sprintln(attempt, 1))
		})
		for _, row := range regexp.MustCompile(`(?m)^\s*[01]\s+([abc])\s`).FindAllStringSubmatch(s.run("describe 1"), -1) {
			nodes = append(nodes, row[1])
		}
		if len(nodes) != 2 {
			t.Fatalf("its nodes are %v", nodes)
		}
		return nodes
	}

	s.refuses("submit --gpus 16 --nodes 2 --spares 3 -- true", "spares: 3 nodes are more than the job itself has")
	s.run("submit --gpus 16 --retries 1 --spares 1 --dir / -- sh -c", ranks, marks)
	first := awaitAttempt(1)
	spare := strings.NewReplacer(first[0], "", first[1], "").Replace("abc")
	s.shows("describe 1", "1 of 1: "+spare)
	s.run("submit --gpus 8 --array 0-3 --dir / -- sleep 600")
	s.run("submit --gpus 8 --preemptible --dir / -- sleep 600")
	s.shows("jobs 6", "running")

	s.write("marks/crash-1", "")
	if second := awaitAttempt(2); second[0] != first[0] || second[1] != first[1] {
		t.Errorf("the gang has moved from %v to %v", first, second)
	}
	s.shows("jobs 6", "running")

	_ = agents[first[1]].end(syscall.SIGKILL) // its task then ends itself
	if third := awaitAttempt(3); third[0] != first[0] || third[1] != spare {
		t.Errorf("the gang was on %v with the spare %s, and is on %v", first, spare, third)
	}
	s.shows("describe 6", "preempted for the restart of job 1")
	if waiting := s.run("jobs 2"); strings.Count(waiting, "queued") != 4 {
		t.Errorf("other jobs have started:\n%s", waiting)
	}
	s.agent(first[1]) // which sees to what the dead one has left
	s.run("cancel 6 2 3 4 5 1")
	s.refuses("wait 1", "cancelled")
}
