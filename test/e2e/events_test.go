package e2e

import (
	"encoding/csv"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	pb "splay/api/splayv1"
)

func TestEventsAndUsageOutlastTheLeaderAndItsDisk(t *testing.T) {
	f := newFive(t, 3)
	f.awaitVoters(3)
	read := func(line string, into proto.Message) {
		if err := protojson.Unmarshal([]byte(f.run(line+" --strict -o json")), into); err != nil {
			t.Fatal(err)
		}
	}
	follower := f.start("events --follow")
	site := single{shell: f.shell, address: strings.Join(f.addresses[:3], `", "`)}
	site.token("enrol", "enrol")
	site.token("=ada", "user")
	agent := site.agent("n1")
	f.run("swing set 1MW")
	f.run("projects set llm")
	f.refuses("submit --token-file =ada.token --gpus 8 --work 1h --project llm", "may not charge")
	f.run("projects set llm --add =ada")
	f.run("projects default =ada llm")
	f.shows("projects", "llm      =ada   =ada")
	f.shows("nodes", "ready")
	f.run("submit --token-file =ada.token --gpus 8 --work 1h")
	f.shows("usage", "=ada")
	f.run("cap set 40kW --reason heat")

	leader := must(strconv.Atoi(regexp.MustCompile(`(?m)^(\d) .*leader`).FindStringSubmatch(f.run("controllers"))[1]))
	f.kill(leader)
	if err := os.RemoveAll(filepath.Join(f.dir, fmt.Sprint("c", leader))); err != nil {
		t.Fatal(err)
	}
	f.boot(leader)
	f.awaitVoters(3)
	f.run("cancel 1")
	f.shows("events --job 1", "job.ended")
	agent.stop()
	f.shows("events --node n1", "fell silent")
	f.shows("nodes remove n1 --powered-off", "removed")
	f.eventually("the follower has seen it all", func() bool { return strings.Contains(follower.output(), "node.removed") })

	emptied := " --controllers " + f.addresses[leader-1]
	for name, output := range map[string]string{"followed": follower.output(), "listed": f.run("events --since 1h --strict" + emptied)} {
		for _, text := range []string{
			"admin changed the site's cap: cap from 50 kW to 40 kW (heat)", "=ada submitted job 1", "began attempt 1 with 8 accelerators on node n1",
			"admin cancelled job 1 of =ada", "admin removed node n1",
		} {
			if strings.Count(output, text) != 1 {
				t.Errorf("%q is not %s once in\n%s", text, name, output)
			}
		}
	}
	rows := must(csv.NewReader(strings.NewReader(f.run("events --node n1 --kind job -o csv"))).ReadAll())
	if len(rows) != 2 || rows[1][2] != "job.started" || rows[1][5] != "'=ada" {
		t.Errorf("the CSV has %q", rows)
	}
	f.shows("usage --month all --by user,project -o csv", "\n'=ada,llm,0.0")

	var usage pb.GetUsageResponse
	var energy pb.ListEnergyResponse
	var job pb.GetJobResponse
	read("usage --month all"+emptied, &usage)
	read("energy", &energy)
	read("describe 1", &job)
	ran, charged := job.GetJob().GetEnded().AsTime().Sub(job.GetJob().GetStarted().AsTime()).Seconds(), usage.GetTotal().GetGpuHours()*3600/8
	if joules := usage.GetTotal().GetEnergyJ(); joules == 0 || joules != energy.GetUsers()[0].GetEnergyJ() || charged < ran/2 || charged > ran+1 {
		t.Errorf("a job of %v s has the usage %v, and the energy %v", ran, &usage, &energy)
	}
}

func TestEventsThatWaitForAMajorityOutlastARestart(t *testing.T) {
	f := newFive(t, 3)
	f.awaitVoters(3)
	for id := 1; id <= 3; id++ {
		f.kill(id)
	}
	f.run("key add splay --force")
	f.boot(1)
	f.shows("controllers trust-disk 1"+f.recovering(), "trusts its disk")
	f.kill(1)
	for id := 1; id <= 3; id++ {
		f.boot(id)
	}
	f.eventually("each event is there once", func() bool {
		told, _ := f.try("events --kind controller")
		return strings.Count(told, "vouched for the disk of controller 1") == 1 && strings.Count(told, "took up a new key file") == 3
	})
}
