package e2e

import (
	"fmt"
	"regexp"
	"testing"
)

func TestADeadControllerDoesNotBlockTheRemovalOfADeadNode(t *testing.T) {
	f := newFive(t, 3)
	f.write("enrol.token", regexp.MustCompile(`splay1\.\S+`).FindString(f.run("token create nodes --role enrol")))
	f.write("n.yaml", fmt.Sprintf(`{controllers: ["%s"], ca_file: splay/ca.pem, token_file: enrol.token, name: n, data_dir: n,
listen: "127.0.0.1:%d", hook: "@%s", same_user: true, simulate: true}`, f.addresses[0], freePort(t), f.hookPrefix()))
	agent := f.start("agent --config n.yaml")
	f.shows("grants --strict n", " kW")
	f.awaitVoters(3)
	agent.stop()
	f.kill(3)
	f.shows("controllers --strict", "does not answer")
	f.run("nodes remove n --powered-off")
}
