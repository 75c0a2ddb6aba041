package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"splay/internal/daemon/adopt"
)

func TestAdoptedJobsThatComeAndGoInAnOutageAreListedAndBilled(t *testing.T) {
	sh := newShell(t)
	address, controller := sh.startController("20kW")
	sh.configureNode(address, "n1", "simulate: true, mode: adopt")
	agent := sh.start("agent --config n1.yaml")
	sh.shows("nodes", "ready")
	run := func(user string) {
		sh.write("n1/notes/"+user+".job", "gang="+user+"\nuser="+user+"\nmembers=1\ngpus=0,1\n")
		time.Sleep(2 * time.Second)
		if err := adopt.End(filepath.Join(sh.dir, "n1/notes", user+".job")); err != nil {
			t.Fatal(err)
		}
	}
	controller.stop()
	run("ada")
	sh.eventually("the agent has stored the job", func() bool {
		stored, _ := os.ReadFile(filepath.Join(sh.dir, "n1/missed.json"))
		return strings.Contains(string(stored), "ada")
	})
	agent.stop()
	run("bob")
	sh.start("agent --config n1.yaml")
	sh.start("controller --config controller.yaml")
	for _, user := range []string{"ada", "bob"} {
		sh.matches("jobs -o json --state done --user "+user, `(?s)"gpus":\s*2\b.*"unmeasured_gpu_s":\s*([3-9]|\d\d)`)
	}
	if output, code := sh.try("describe 3"); code == 0 {
		t.Errorf("two jobs have a third record:\n%s", output)
	}
	sh.eventually("the ended notes are removed", func() bool { return len(must(os.ReadDir(filepath.Join(sh.dir, "n1/notes")))) == 0 })
}
