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

// prepareControllers makes the credentials and configuration of three controllers.
func (sh shell) prepareControllers() (addresses []string, flags func(id int) string) {
	peers := "credentials: splay\npeers:\n"
	for id := range 3 {
		addresses = append(addresses, fmt.Sprint("127.0.0.1:", freePort(sh.T)))
		peers += fmt.Sprintf("  %d: %s\n", id+1, addresses[id])
	}
	sh.run("init splay --controllers " + strings.Join(addresses, ","))
	sh.write("controller.yaml", peers)
	return addresses, func(id int) string {
		return fmt.Sprintf(" --config controller.yaml --id %d --data-dir c%d --listen %s", id, id, addresses[id-1])
	}
}

// TestFromNothingToRestore follows docs/tasks/install.md, operating.md, controllers.md and backup.md on one machine.
func TestFromNothingToRestore(t *testing.T) {
	sh := newShell(t)
	addresses, flags := sh.prepareControllers()
	startControllers := func() []*daemon {
		return []*daemon{sh.start("controller" + flags(1)), sh.start("controller" + flags(2)), sh.start("controller" + flags(3))}
	}
	sh.run("controller found --swing auto --cap 20kW" + flags(1))
	if output, code := sh.try("controller found --swing auto --cap 20kW" + flags(1)); code != 2 {
		t.Errorf("founding again: exit code %d\n%s", code, output)
	}
	controllers := startControllers()

	sh.shows("status", "20 kW")
	sh.write("enrol.token", regexp.MustCompile(`splay1\.\S+`).FindString(sh.run("token create nodes --role enrol")))
	sh.write("agent.yaml", fmt.Sprintf(`{controllers: ["%s"], ca_file: splay/ca.pem, token_file: enrol.token, name: n1, data_dir: n1,
listen: "127.0.0.1:%d", hook: "@%s", same_user: true, simulate: true, hardware: {gpus: 4}}`, addresses[0], freePort(t), filepath.Base(filepath.Dir(sh.dir))))
	agent := sh.start("agent --config agent.yaml")
	sh.shows("nodes", "ready")
	sh.run("submit --gpus 4 -- sh -c", "echo started; sleep 3; echo ended")
	sh.shows("logs 1", "started")

	// The job and the guard outlive the agent, and the next agent takes both over.
	if agent.end(syscall.SIGKILL) == nil || !strings.Contains(strings.Join(sh.processes(), ""), "splay guard") {
		t.Error("the guard did not outlive its agent")
	}
	if output, code := sh.try("agent --config agent.yaml --feeder 1"); code != 2 {
		t.Errorf("on another feeder: exit code %d\n%s", code, output)
	}
	sh.start("agent --config agent.yaml")
	sh.run("wait 1")
	if log := sh.run("logs 1"); log != "started\nended\n" {
		t.Errorf("the job's log is %q", log)
	}

	sh.run("backup saved")
	for i, controller := range controllers {
		controller.stop()
		if err := os.RemoveAll(filepath.Join(sh.dir, fmt.Sprint("c", i+1))); err != nil {
			t.Fatal(err)
		}
	}
	sh.run("controller restore saved" + flags(2))
	startControllers()
	sh.shows("describe 1", "done")
	sh.run("cap confirm 20kW --nodes none")
	sh.run("release")
	sh.run("submit --gpus 4 --wait -- true")
}

func TestBadConfigurationNamesTheField(t *testing.T) {
	sh := newShell(t)
	for _, c := range []struct{ command, file, want string }{
		{"controller", "id: 1\npeer: {}", "peer"},
		{"controller", "peers: {1: a:7600}", "id: required"},
		{"controller", "id: 2\npeers: {1: a:7600}", "own address"},
		{"controller", "id: 1\npeers: {1: a}", "peers.1"},
		{"controller", "id: 1\npeers: {1: 'a:7600', 2: 'a:7600'}", "peers.2"},
		{"controller", "\ufeffid: 1\r\npeers:\r\n  1: a:7600\r\ncredentials: nowhere\r\n", "credentials"},
		{"controller found --cap lots", "", "--cap"},
		{"controller restore bad.yaml", "not a backup", "bad.yaml"},
		{"allocator", "id: 1\ncontrollers: {1: 'a:7600'}", "a controller's"},
		{"allocator", "id: 101\ncontrollers: {1: a}", "controllers.1"},
		{"controller found --cap 1MW --surge 2", "", "--surge"},
		{"agent", "name: n1", "controllers: required"},
		{"agent", "controllers: [a:7600]", "hardware.base_w"},
		{"agent", "controllers: [a:7600]\nfeeder: -1", "-1"},
	} {
		sh.write("bad.yaml", c.file)
		if output, code := sh.try(c.command + " --config bad.yaml"); code != 2 || !strings.Contains(output, c.want) {
			t.Errorf("%s with %q: exit code %d, want 2 and %q in\n%s", c.command, c.file, code, c.want, output)
		}
	}
}
