package e2e

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"splay/internal/base/mono"
	"splay/internal/daemon/clock"
	"splay/internal/lab/freeze"
)

// A mixedSite starts with these nodes, of 8 accelerators each, and has room for one more. Its cap binds.
const (
	mixedNodes      = 6
	mixedCapW       = 60_000
	mixedNodeFloorW = 8 * 600
)

// mixedSite is a site under load whose processes are of two releases. Each controller is a host of its own.
type mixedSite struct {
	shell
	*lan
	old, next string // the programs
	running   map[string]*daemon
	grantLogs []string       // one for each run of an agent
	latestLog map[int]string // by node
	freezes   *freeze.Watcher

	stopLoad func()
	mu       sync.Mutex
	acked    []string // the ids of the short jobs
	refused  []string // what the submissions that failed said
}

func newMixedSite(t *testing.T, controllers, allocators int) *mixedSite {
	if *release == "" {
		t.Skip("needs -release")
	}
	s := &mixedSite{shell: newShell(t), old: *release, running: map[string]*daemon{}, latestLog: map[int]string{}, freezes: freeze.Watch(t.Context())}
	s.lan, s.next = newLAN(s.shell, controllers), s.shell.command(t.Context(), "").Path
	var addresses, peers []string
	for id := 1; id <= controllers; id++ {
		addresses, peers = append(addresses, s.address(id)), append(peers, fmt.Sprintf("%d: %q", id, s.address(id)))
	}
	s.runOld("init splay --controllers " + strings.Join(addresses, ","))
	for id := 1; id <= controllers; id++ {
		s.write(fmt.Sprint("c", id, ".yaml"), fmt.Sprintf("{id: %d, data_dir: c%[1]d, credentials: splay, peers: {%s}}", id, strings.Join(peers, ", ")))
	}
	s.write("allocator.yaml", fmt.Sprintf("{credentials: splay, controllers: {%s}}", strings.Join(peers, ", ")))
	s.runOld(fmt.Sprintf("controller found --swing auto --cap %dW --config c1.yaml", mixedCapW))
	for id := 1; id <= controllers; id++ {
		s.restart(id, s.old, fmt.Sprint("c", id), fmt.Sprint("controller --config c", id, ".yaml"))
	}
	s.write("enrol.token", regexp.MustCompile(`splay1\.\S+`).FindString(s.runOld("token create nodes --role enrol")))
	for id := 101; id < 101+allocators; id++ {
		s.runOld(fmt.Sprint("allocators add ", id, " ", allocatorAddress(id)))
		s.startAllocator(s.old, id)
	}
	s.startAgents(s.old, 1, 2, 3, 4, 5, 6)
	s.startLoad()
	s.step("run the old release", func() {})
	return s
}

func (s *mixedSite) address(controller int) string { return hostAddress(controller) + ":7600" }

func allocatorAddress(id int) string { return fmt.Sprint(hostAddress(here), ":", 7420+2*id) }

func (s *mixedSite) command(host int, program, line string) *exec.Cmd {
	cmd := s.lan.command(host, program, line)
	cmd.Env = s.shell.command(context.Background(), "").Env
	return cmd
}

func (s *mixedSite) runOld(line string) string {
	s.Helper()
	output, err := s.command(here, s.old, line).CombinedOutput()
	if err != nil {
		s.Fatalf("the old splay %s: %v\n%s", line, err, output)
	}
	return string(output)
}

// restart stops a process if it runs, which must go cleanly, and starts it from a program.
func (s *mixedSite) restart(host int, program, name, line string) {
	s.Helper()
	if d := s.running[name]; d != nil && d.cmd.ProcessState == nil {
		d.stop()
	}
	s.running[name] = s.launch(s.command(host, program, line))
}

func (s *mixedSite) startController(program string, id int) {
	s.restart(id, program, fmt.Sprint("c", id), fmt.Sprint("controller --config c", id, ".yaml"))
	s.matches("controllers --controllers "+s.address(id), fmt.Sprintf(`(?m)^%d +\S+ +(leader|follower) +\d+ +\S+ *$`, id))
}

func (s *mixedSite) startAllocator(program string, id int) {
	s.restart(here, program, fmt.Sprint("a", id), fmt.Sprint("allocator --config allocator.yaml --id ", id, " --listen ", allocatorAddress(id)))
	s.matches("allocators", fmt.Sprintf(`(?m)^%d +\S+ +up `, id))
}

func (s *mixedSite) startAgents(program string, nodes ...int) {
	for _, node := range nodes {
		name, log := fmt.Sprint("n", node), fmt.Sprintf("n%d.%d.grants", node, len(s.grantLogs))
		s.write(name+".yaml", fmt.Sprintf(`{controllers: [%q], ca_file: splay/ca.pem, token_file: enrol.token, name: %s, data_dir: %[2]s, feeder: %d,
listen: "%s:%d", advertise: "%[4]s:%[5]d", hook: "@%[2]s", simulate: true, grant_log: %[6]s, hardware: {sensor_error: 0.05, model: H100}}`,
			s.address(1), name, node%2, hostAddress(here), 7700+node, log))
		s.grantLogs, s.latestLog[node] = append(s.grantLogs, log), log
		s.restart(here, program, name, "agent --config "+name+".yaml")
		s.eventually(name+" has a lease", func() bool { return len(s.grantsIn(log)) > 0 })
	}
}

// lead has one leader after another step down, until a controller leads. Among followers that have
// stored as much, the old release picks the one that has had its seat the longest. Two could therefore
// hand it back and forth for ever, so a leader that steps down is cut from the one before it.
func (s *mixedSite) lead(id int) {
	s.Helper()
	before := 0
	s.eventually(fmt.Sprint(id, " leads"), func() bool {
		output, _ := s.try("controllers")
		row := regexp.MustCompile(`(?m)^(\d+) +\S+ +leader`).FindStringSubmatch(output)
		if row == nil {
			return false
		}
		leader, _ := strconv.Atoi(row[1])
		if leader == id {
			return true
		}
		if before != 0 && before != leader {
			defer s.cut(leader, before)()
			time.Sleep(400 * time.Millisecond) // after which it counts as silent
		}
		before = leader
		s.try("controllers step-down --controllers " + s.address(leader))
		return false
	})
}

// requireFormat waits for the cluster's format.
func (s *mixedSite) requireFormat(format int) {
	s.Helper()
	s.matches("controllers --strict -o json", fmt.Sprintf(`"format":\s*%d\b`, format))
}

func (s *mixedSite) read(name string) string {
	text, _ := os.ReadFile(filepath.Join(s.dir, name)) // a log that is not there yet is empty
	return string(text)
}

// startLoad starts a gang that wants more than the cap, a command that must outlive the upgrade, and
// a stream of short jobs from the clients of both releases. Each command says that it ran.
func (s *mixedSite) startLoad() {
	s.write("job", `echo "$SPLAY_JOB" >>ran; while [ "$1" = lasting ] && [ ! -e end ]; do sleep 0.2; done`)
	s.write("ran", "")
	for _, name := range []string{"job", "ran"} { // for jobs that run under another id
		if err := os.Chmod(filepath.Join(s.dir, name), 0o666); err != nil {
			s.Fatal(err)
		}
	}
	for range mixedNodes {
		s.runOld("submit --gpus 5 --work 1h --period 1s --duty 0.95 --name lasting")
	}
	s.runOld("submit --gpus 6 --nodes 6 --work 1h --name lasting")
	s.acked = append(s.acked, strings.TrimSpace(s.runOld("submit --gpus 1 --parsable -- sh job lasting")))
	s.shows("status", "8 running")

	ctx, cancel := context.WithCancel(s.Context())
	var clients sync.WaitGroup
	for _, program := range []string{s.old, s.next} {
		clients.Go(func() {
			for tick := time.Tick(250 * time.Millisecond); ctx.Err() == nil; <-tick {
				output, err := s.command(here, program, "submit --gpus 1 --time 10m --parsable -- sh job").CombinedOutput()
				if s.mu.Lock(); err == nil {
					s.acked = append(s.acked, strings.TrimSpace(string(output)))
				} else {
					s.refused = append(s.refused, string(output))
				}
				s.mu.Unlock()
			}
		})
	}
	s.stopLoad = func() {
		cancel()
		clients.Wait()
		s.write("end", "")
	}
	s.Cleanup(s.stopLoad)
}

// grant is a line of a grant_log.
type grant struct{ from, until, watts int64 }

func (s *mixedSite) grantsIn(log string) (grants []grant) {
	for line := range strings.Lines(s.read(log)) {
		var g grant
		_, err := fmt.Sscan(line, &g.from, &g.until, &g.watts)
		if err == nil && strings.HasSuffix(line, "\n") && g.until > g.from {
			grants = append(grants, g)
		}
	}
	return grants
}

// meter returns how many leases have run out under a running agent on a running machine, and the watts
// that are granted above the floors: now, and at the most.
func (s *mixedSite) meter() (lapsed int, watts, most int64) {
	type change struct{ at, watts int64 }
	var changes []change
	now := int64(clock.Now())
	for _, log := range s.grantLogs {
		grants := s.grantsIn(log)
		for i, g := range grants {
			if i+1 < len(grants) {
				if grants[i+1].from > g.until && !s.freezes.SoFar().Explain(mono.Time(g.until)) {
					lapsed++
				}
				g.until = min(g.until, grants[i+1].from)
			}
			changes = append(changes, change{g.from, g.watts}, change{g.until, -g.watts})
		}
	}
	for _, log := range s.latestLog {
		grants := s.grantsIn(log)
		if end := grants[len(grants)-1].until; end < now && !s.freezes.SoFar().Explain(mono.Time(end)) {
			lapsed++
		}
	}
	slices.SortFunc(changes, func(a, b change) int { return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.watts, b.watts)) })
	for _, c := range changes {
		if c.at <= now {
			watts += c.watts
			most = max(most, watts)
		}
	}
	return lapsed, watts, most
}

// step does something, and requires that it costs no lease and no process, and that power still flows.
func (s *mixedSite) step(what string, do func()) {
	s.Helper()
	began := time.Now()
	do()
	time.Sleep(2 * time.Second)
	s.eventually("after "+what+", most of the cap is granted", func() bool {
		_, watts, _ := s.meter()
		return watts > (mixedCapW-(mixedNodes+1)*mixedNodeFloorW)*3/4
	})
	lapsed, watts, _ := s.meter()
	s.Logf("%-36s %4.1f s, %d W granted above the floors", what, time.Since(began).Seconds(), watts)
	if lapsed > 0 {
		s.Fatalf("%s cost %d leases", what, lapsed)
	}
	for _, name := range slices.Sorted(maps.Keys(s.running)) {
		cmd := s.running[name].cmd
		if status, _ := os.ReadFile(fmt.Sprint("/proc/", cmd.Process.Pid, "/status")); cmd.ProcessState == nil && strings.Contains(string(status), "zombie") {
			s.Fatalf("%s ended by itself", name)
		}
	}
}

// judge ends the load, and requires that every job which was acknowledged has run exactly once.
// Only the jobs that are named have failed on purpose.
func (s *mixedSite) judge(retried ...string) {
	s.Helper()
	s.stopLoad()
	s.shows("status", "7 running, 0 queued")
	type job struct {
		ID, Name, State string
		Attempt         int
	}
	var list struct{ Jobs []job }
	if err := json.Unmarshal([]byte(s.runOld("jobs --limit 0 -o json")), &list); err != nil {
		s.Fatal(err)
	}
	states, runs := map[string]string{}, map[string]int{}
	for _, j := range list.Jobs {
		if states[j.ID] = j.State; j.Attempt != 1 && !slices.Contains(retried, j.ID) {
			s.Errorf("job %s is at attempt %d", j.ID, j.Attempt)
		}
	}
	for id := range strings.FieldsSeq(s.read("ran")) {
		runs[id]++
	}
	for _, id := range s.acked {
		if states[id] != "JOB_STATE_DONE" || runs[id] != 1 {
			s.Errorf("job %s was acknowledged, is %q, and ran %d times", id, states[id], runs[id])
		}
	}
	if len(s.refused) > 0 {
		s.Errorf("submissions failed: %q", s.refused)
	}
	if _, _, most := s.meter(); most > mixedCapW-mixedNodes*mixedNodeFloorW {
		s.Errorf("%d W were granted above the floors", most)
	}
	s.matches("nodes", fmt.Sprintf(`(?s)(ready.*){%d}`, mixedNodes+1))
	s.Logf("%d jobs were acknowledged, and the machine froze %d times", len(s.acked), len(s.freezes.SoFar()))
}
