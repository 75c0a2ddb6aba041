package e2e

import (
	"fmt"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// Two racks have two nodes each, with 4 accelerators, 4 processors and 8 GiB.
func TestJobsArePlacedByWhatTheyAskFor(t *testing.T) {
	t.Parallel()
	s := newSingle(t)
	s.write("wiring.yaml", `racks: [{name: a, nodes: "a[1-2]", node_peak: 20kW, nvlink: a}, {name: b, nodes: "b[1-2]", node_peak: 20kW, nvlink: b}]`)
	s.run("wiring apply wiring.yaml")
	s.token("enrol", "enrol")
	s.run("swing set 10MW")
	for _, name := range []string{"a1", "b1", "a2", "b2"} {
		s.write(name+".yaml", fmt.Sprintf(`{controllers: ["%s"], ca_file: splay/ca.pem, token_file: enrol.token, name: %s, data_dir: %[2]s,
listen: "127.0.0.1:%d", hook: "@%s%[2]s", same_user: true, simulate: true, hardware: {gpus: 4, cpus: 4, memory_gib: 8}}`,
			s.address, name, freePort(t), filepath.Base(filepath.Dir(s.dir))))
		s.start("agent --config " + name + ".yaml")
	}
	s.eventually("the nodes are ready", func() bool { return strings.Count(s.run("nodes"), "ready") == 4 })
	submit := func(line string, more ...string) string {
		return strings.TrimSpace(s.run("submit --parsable "+line, more...))
	}
	runsOn := func(job, want string) {
		t.Helper()
		s.shows("describe "+job, "RANK")
		nodes := regexp.MustCompile(`(?m)^\d +([ab]\d)`).FindAllStringSubmatch(s.run("describe "+job), -1)
		got := ""
		for _, node := range nodes {
			got += node[1]
		}
		if !regexp.MustCompile("^(" + want + ")$").MatchString(got) {
			t.Errorf("job %s runs on %s, want %s", job, got, want)
		}
	}

	s.refuses("submit --gpus 1 --cpus 4000 --mem 900T -- true", "processors")
	s.refuses("submit --gpus 1 --mem 9G -- true", "no node has more than 4 processors and 8 GiB")
	s.refuses("submit --gpus 12 --within nvlink -- true", "none has more than 2")
	s.refuses("submit --gpus 4 --within leaf -- true", "the wiring names no leaf")
	s.refuses("submit --gpus 4 --within rack -- true", "neither nvlink nor leaf")
	s.refuses("submit --gpus 4 --nodelist c1 -- true", `no node "c1"`)
	s.refuses("submit --gpus 16 --exclude a1 -- true", "exclude: it leaves too few")

	prepare := submit("--gpus 0 --nodelist a1 -- sh -c", `echo "cards=[$CUDA_VISIBLE_DEVICES] workers=$PET_NPROC_PER_NODE"; until [ -e end ]; do sleep 0.05; done`)
	runsOn(prepare, "a1")
	s.shows("logs "+prepare, "cards=[] workers=1")
	s.shows("nodes --node a1", "3/4")
	s.write("train.yaml", "{gpus: 8, cpus: 4, mem: 8G, within: nvlink, work: 1h}")
	first, second := submit("train.yaml"), submit("train.yaml")
	runsOn(first, "b.b.")
	s.shows("describe "+second, "resources: it needs 4 accelerators with 4 processors and 8 GiB of memory on each of 2 nodes in one NVLink domain")
	s.write("end", "")
	s.run("wait " + prepare)
	runsOn(second, "a.a.")

	s.run("cancel " + first + " " + second)
	runsOn(submit("--gpus 16 --segment 2 --work 1h"), "a.a.b.b.|b.b.a.a.")
	endless := submit("--gpus 0 --exclude a[1-2],b1 -- sleep 1000")
	runsOn(endless, "b2")
	s.run("cancel " + endless)
	s.eventually("the job with no accelerator ends", func() bool { return regexp.MustCompile(`State: +cancelled`).MatchString(s.run("describe " + endless)) })
}
