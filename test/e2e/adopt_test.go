package e2e

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// startController starts a cluster of one controller, and leaves a token to enrol with in enrol.token.
func (sh shell) startController(siteCap string) (address string, controller *daemon) {
	address = fmt.Sprint("127.0.0.1:", freePort(sh.T))
	sh.run("init splay --controllers " + address)
	sh.write("controller.yaml", fmt.Sprintf(`{credentials: splay, id: 1, data_dir: c1, listen: %q, peers: {1: %[1]q}}`, address))
	sh.run("controller found --swing auto --config controller.yaml --cap " + siteCap)
	controller = sh.start("controller --config controller.yaml")
	sh.shows("status", "kW")
	sh.write("enrol.token", regexp.MustCompile(`splay1\.\S+`).FindString(sh.run("token create nodes --role enrol")))
	return address, controller
}

// configureNode writes NAME.yaml, for a node whose notes are in NAME/notes.
func (sh shell) configureNode(controller, name, more string) {
	sh.write(name+".yaml", fmt.Sprintf(`{controllers: ["%s"], ca_file: splay/ca.pem, token_file: enrol.token, name: %s, data_dir: %[2]s,
notes: %[2]s/notes, hook: "@%s-%[2]s", listen: "127.0.0.1:%[4]d", same_user: true,
run_without: [cgroup], %s}`, controller, name, sh.hookPrefix(), freePort(sh.T), more))
}

// hookPrefix is short enough for a socket's name, and differs from every other shell's.
func (sh shell) hookPrefix() string { return fmt.Sprintf("%x", sha256.Sum256([]byte(sh.dir)))[:16] }

func (sh shell) matches(line, pattern string) {
	sh.Helper()
	output := ""
	defer func() {
		if sh.Failed() {
			sh.Log(output)
		}
	}()
	sh.eventually(fmt.Sprintf("splay %s matches %q", line, pattern), func() bool {
		output, _ = sh.try(line)
		return regexp.MustCompile(pattern).MatchString(output)
	})
}

// TestAPilotGoesFromTheShadowToGoverning follows docs/tasks/pilot.md on simulated accelerators.
func TestAPilotGoesFromTheShadowToGoverning(t *testing.T) {
	sh := newShell(t)
	address, _ := sh.startController("20kW")
	start := func(name, mode string) *daemon {
		sh.configureNode(address, name, "simulate: true, hardware: {gpus: 4}, mode: "+mode)
		return sh.start("agent --config " + name + ".yaml")
	}
	agents := []*daemon{start("n1", "shadow"), start("n2", "shadow")}
	sh.write("n1/notes/7.job", "gang=g7\nname=train\nuser=ada\nmembers=2\ngpus=0,1,2,3\n")
	sh.write("n2/notes/7.job", "gang=g7\nname=train\nuser=ada\nmembers=2\ngpus=3\n")
	sh.matches("jobs -o json", `(?s)"ada".*"train".*"gpus":\s*5.*RUNNING.*"g7"`)
	sh.matches("describe 1 -o json", `(?s)"known":\s*true.*"level":\s*1\b`)
	sh.matches("nodes", `(?s)shadow.*shadow`)
	for _, line := range []string{"cancel 1", "logs 1", "submit --gpus 1 -- true", "cap set 15kW"} {
		if output, code := sh.try(line); code == 0 {
			t.Errorf("splay %s: %s", line, output)
		}
	}

	for i, agent := range agents {
		agent.stop()
		if log := agent.output(); !strings.Contains(log, `agent has stopped why="terminated`) {
			t.Errorf("the log does not say why the agent stopped:\n%s", log)
		}
		agents[i] = start(fmt.Sprint("n", i+1), "adopt")
	}
	sh.matches("nodes", `(?s)adopt.*adopt`)
	sh.run("cap set 10kW")
	sh.matches("describe 1 -o json", `(?s)RUNNING.*"attempt":\s*1\b.*"level":\s*0\.[5-9]`)

	// The cap no longer covers a node that may draw what it likes.
	agents[1].stop()
	sh.configureNode(address, "n2", "simulate: true, hardware: {gpus: 4}, mode: shadow")
	if output, code := sh.try("agent --config n2.yaml"); code != 2 || !strings.Contains(output, "cannot change to mode shadow") {
		t.Errorf("back into the shadow: exit code %d\n%s", code, output)
	}
	for _, node := range []string{"n1", "n2"} {
		if err := os.Remove(filepath.Join(sh.dir, node, "notes/7.job")); err != nil {
			t.Fatal(err)
		}
	}
	start("n2", "adopt")
	sh.run("wait 1")
	sh.matches("energy -o json", `"ada",\s*"energy_j":\s*[1-9]`)
}
