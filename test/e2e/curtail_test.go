package e2e

import (
	"fmt"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"
)

// smallSite starts three controllers under a cap of 20 kW, and a node whose floor is 2.4 kW.
func (sh shell) smallSite() (controllers []*daemon) {
	addresses, flags := sh.prepareControllers()
	sh.run("controller found --cap 20kW" + flags(1))
	for id := 1; id <= 3; id++ {
		controllers = append(controllers, sh.start("controller"+flags(id)))
	}
	sh.shows("status", "20 kW")
	sh.issue("enrol")
	sh.write("agent.yaml", fmt.Sprintf(`{controllers: ["%s"], ca_file: splay/ca.pem, token_file: enrol.token, name: n1, data_dir: n1,
listen: "127.0.0.1:%d", hook: "@%s", same_user: true, simulate: true, hardware: {gpus: 4}}`, strings.Join(addresses, `", "`), freePort(sh.T), filepath.Base(filepath.Dir(sh.dir))))
	sh.start("agent --config agent.yaml")
	sh.shows("nodes", "ready")
	return controllers
}

// issue writes a token of a role to ROLE.token.
func (sh shell) issue(role string) {
	sh.write(role+".token", regexp.MustCompile(`splay1\.\S+`).FindString(sh.run("token create automation --role "+role)))
}

func TestACurtailmentAndTheMeterOutliveTheirLeader(t *testing.T) {
	t.Parallel()
	sh := newShell(t)
	controllers := sh.smallSite()
	sh.issue("curtail")
	sh.issue("meter")

	sh.run("meter set --most 1kW --lag 0s --patience 1h")
	sh.run("curtail to 2kW --token-file curtail.token --ramp 4s --start " + time.Now().Add(time.Hour).UTC().Format(time.RFC3339))
	sh.shows("curtail to 2kW --token-file curtail.token --start +3s --ramp 4s --key event", "curtailment 2")
	leader := 0
	sh.eventually("there is a leader", func() bool {
		output, _ := sh.try("status")
		if found := regexp.MustCompile(`Leader: +controller (\d)`).FindStringSubmatch(output); found != nil {
			leader, _ = strconv.Atoi(found[1])
		}
		return leader != 0
	})
	_ = controllers[leader-1].end(syscall.SIGKILL)

	sh.shows("status", "2.4 kW for the nodes, of a standing 20 kW\n")
	sh.shows("status", "1.4 kW, with every node at its floor")
	sh.run("submit --gpus 4 -- true")
	sh.shows("describe 1", "until curtailment 2 is ended")
	if output, code := sh.try("cap set 30kW --token-file curtail.token"); code == 0 || !strings.Contains(output, "may not") {
		t.Errorf("raising the cap: exit code %d\n%s", code, output)
	}
	sh.run("curtail end 2 --token-file curtail.token")
	sh.run("wait 1")

	watts := 10_000 // The idle node draws 1.2 kW.
	sh.eventually("the other load comes off the cap", func() bool {
		watts++
		output, _ := sh.try(fmt.Sprint("meter report --token-file meter.token ", watts))
		return regexp.MustCompile(`other load: ([5-9]|\d\d)[.\d]* kW of the cap`).MatchString(output)
	})
	sh.shows("meter", "over the 1 kW expected")
}
