package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	pb "splay/api/splayv1"
)

func TestATeamReclaimsItsGuaranteeAndBorrowersAreSlowedFirst(t *testing.T) {
	sh := newShell(t)
	sh.write("s.json", `{"duration_s": 1, "site": {"cap_w": 64000, "nodes": 4, "accelerators_per_node": 8, "feeders": 2}, "jobs": []}`)
	up := sh.start(fmt.Sprint("up --scenario s.json --port ", freePort(t)))
	sh.eventually("it is up", func() bool { return strings.Contains(up.output(), "Ctrl-C") })
	sh.run("swing set 1MW")
	sh.shows("projects privacy", "privacy is on") // as on every new site
	sh.run("projects set llm --everyone --gpus 16 --weight 3")
	sh.run("projects set vision --everyone --gpus 8 --borrow 0")
	running := func(project string) (jobs []*pb.Job) {
		var list pb.ListJobsResponse
		if err := protojson.Unmarshal([]byte(sh.run("jobs --state running -o json --project "+project)), &list); err != nil {
			t.Fatal(err)
		}
		return list.GetJobs()
	}

	// The borrowers take all of their grace period, and have the higher priority.
	const steady = " --gpus 4 --work 1h --period 1s --duty 0.95"
	sh.run("submit --project llm --preemptible --priority 5 --array 0-5" + steady)
	sh.eventually("llm runs", func() bool { return len(running("llm")) == 6 })
	sh.run("submit --project llm --preemptible --priority 5 --grace 3s --gpus 4 --array 0-1 -- sh -c", "trap '' TERM; echo began; sleep 600")
	sh.shows("logs 7", "began")
	sh.shows("logs 8", "began")
	began := time.Now()
	sh.run("submit --project vision --array 0-2" + steady)
	sh.eventually("vision has its guarantee", func() bool { return len(running("vision")) == 2 })
	t.Logf("vision had its guarantee after %v, with a grace period of 3 s", time.Since(began).Round(10*time.Millisecond))
	sh.shows("describe 8", "which reclaims accelerators that this job had borrowed")
	sh.shows("describe 11", "project vision holds 8, with a guarantee of 8 and a borrowing limit of 0")
	sh.eventually("the projects are shown", func() bool {
		return strings.Contains(strings.Join(strings.Fields(sh.run("projects")), " "), "16 24 8 8 any 3")
	})
	sh.refuses("update 11 --project nowhere", "no project")
	sh.run("update 11 --time 2h --priority -1")
	sh.shows("events --job 11", "priority from 0 to -1")

	sh.run("cap set 48kW")
	sh.eventually("every job within its guarantee has a higher power limit than any borrower", func() bool {
		levels, speeds := map[bool][]float64{}, map[bool][]float64{}
		for _, job := range slices.Concat(running("llm"), running("vision")) {
			var described pb.GetJobResponse
			if err := protojson.Unmarshal([]byte(sh.run(fmt.Sprint("describe -o json ", job.GetId()))), &described); err != nil {
				t.Fatal(err)
			}
			levels[job.GetBorrows()] = append(levels[job.GetBorrows()], described.GetRhythm().GetLevel())
			speeds[job.GetBorrows()] = append(speeds[job.GetBorrows()], described.GetRhythm().GetSpeed())
		}
		t.Logf("limits and speeds: %.2f and %.2f within the guarantees; %.2f and %.2f for the borrowers", levels[false], speeds[false], levels[true], speeds[true])
		return len(levels[true]) == 2 && len(levels[false]) == 6 && slices.Min(levels[true]) > 0 && slices.Max(levels[true])+0.05 < slices.Min(levels[false])
	})
}
