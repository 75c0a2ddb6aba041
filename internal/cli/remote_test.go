package cli

import (
	"bytes"
	"encoding/json"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"splay/client"
	"splay/internal/lab/apitest"
	"splay/internal/lab/scenario"
	"splay/internal/lab/sim"
)

// shell runs splay as a user would, with no configuration but what a test sets.
type shell struct {
	*testing.T
	stdin string
}

func newShell(t *testing.T) shell {
	for _, name := range []string{"SPLAY_CONFIG", "SPLAY_CONTROLLERS", "SPLAY_CA_FILE", "SPLAY_TOKEN", "SPLAY_TOKEN_FILE"} {
		t.Setenv(name, "")
	}
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	t.Setenv("XDG_CONFIG_HOME", t.TempDir())
	return shell{T: t}
}

func shellOnSite(t *testing.T) (shell, *apitest.Site) {
	sh, site := newShell(t), apitest.Start(t)
	t.Setenv("SPLAY_CONFIG", filepath.Join(site.Dir, client.ProfileFile))
	return sh, site
}

// expect runs a line of words, checks its exit code and that it prints each text, and returns its standard output.
func (sh shell) expect(line string, code int, texts ...string) string {
	sh.Helper()
	var stdout, stderr bytes.Buffer
	got := Run(sh.Context(), strings.Fields(line), strings.NewReader(sh.stdin), &stdout, &stderr)
	printed := strings.Join(strings.Fields(stdout.String()+stderr.String()), " ")
	for _, text := range append(texts, "") {
		if got != code || !strings.Contains(printed, text) {
			sh.Errorf("splay %s: want exit code %d and %q, got %d:\n%s%s", line, code, text, got, &stdout, &stderr)
			break
		}
	}
	return stdout.String()
}

func TestWhatIsTypedWrongExitsTwo(t *testing.T) {
	sh := newShell(t)
	for line, text := range map[string]string{
		"stauts": "status", "cap sett 1": "sett", "help bogus": "bogus", "completion bogus": "bogus", "version 2": "2", "describe": "JOB",
		"jobs --bogus": "--bogus", "jobs -o xml": "xml", "submit --gpus many": "--gpus", "submit python train.py": "after --",
		"jobs --config /no/such.yaml": "such.yaml", "init x --controllers c1": "host:port", "init /dev/null/x": "not a directory",
		"submit -G 8.5": `--gpus: "8.5" is not a whole number`, "sweep x --values 0,5ms": `--values: "5ms" is not a plain number`,
		"submit --gpus 8 python train.py --lr 3": "put -- before",
	} {
		sh.expect(line, exitBadInput, text)
	}
	sh.expect("", 0, "submit")
	sh.expect("version", 0, "splay version")
	sh.expect("completion bash", 0, "__splay")
}

func TestInitNeverReplacesAKey(t *testing.T) {
	sh, dir := newShell(t), filepath.Join(t.TempDir(), "site")
	sh.expect("init "+dir+" --controllers c1:7600,c2:7600", 0, "cluster.key")
	sh.expect("init "+dir, exitBadInput, "nothing was changed")
	profile, err := client.ReadProfile(filepath.Join(dir, client.ProfileFile))
	if config, configErr := profile.Config(); err != nil || configErr != nil || len(config.Controllers) != 2 {
		t.Errorf("got %+v, %v, %v", profile, err, configErr)
	}
}

func TestAUsersDay(t *testing.T) {
	sh, site := shellOnSite(t)
	t.Setenv("SPLAY_TOKEN", sh.expect("tokens create ada --ttl 1d", 0))
	sh.expect("whoami", 0, "ada user")
	sh.expect("submit --gpus 1 --wait --name "+site.Short+" -- train", 0, "submitted job 5", "job 5 is done")

	sh.stdin = "name: big\ngpus: 1\ncommand: train\nenv: {A: file, B: file}"
	if id := sh.expect("submit - --gpus 32 -e A=flag --time 1:30:00 --key k --parsable", 0); id != "6\n" {
		t.Errorf("--parsable printed %q", id)
	}
	sh.expect("submit - --gpus 32 -e A=flag --time 90m --key k", 0, "job 6 was already submitted")
	sh.expect("describe 6", 0, "A=(hidden)")
	sh.expect("describe 6 --show-env", 0, "State: queued Reason:", "GPUs: 32", "A=flag", "B=file", "1h30m0s")
	sh.expect("jobs --state queued,done -u ada", 0, "6 big ada queued 32", "ada done 1")
	sh.expect("logs 6", 0, "job 6 has not started")
	sh.expect("jobs --limit 1", 0, "there are more")
	var listed struct{ Jobs []struct{ ID string } }
	if err := json.Unmarshal([]byte(sh.expect("jobs -o json --stale", 0, "stale (")), &listed); err != nil || len(listed.Jobs) != 6 {
		t.Errorf("got %+v, %v", listed, err)
	}

	sh.expect("submit --gpus 33 -- train", exitFailed, "the site has 32")
	sh.expect("submit --gpus 1 --priority 9999 -- train", exitBadInput, "priority")
	sh.expect("cap set 50kW", exitFailed, "may not")
	sh.expect("cancel 6 x", exitBadInput, `"x"`)
	sh.expect("cancel 1 6", exitUnknown, "job 1 belongs to default", "job 6 is cancelled")
	sh.expect("wait 5 6", exitJobFailed, "job 5 is done", "job 6 did not succeed")
	sh.expect("logs -f 6", 0)
	sh.expect("logs 5 --attempt 2", exitFailed, "job 5 has no attempt 2")
	// A flag beats the environment, which beat the file.
	sh.expect("whoami --token-file "+filepath.Join(site.Dir, "operator.token"), 0, "admin")
}

func TestNothingThatWasTypedIsDroppedInSilence(t *testing.T) {
	sh, _ := shellOnSite(t)
	sh.expect("submit --gpus 32 --grace 0s --label sweep=b --label sweep=b -- train", 0, "job 5")
	for line, text := range map[string]string{
		"cancel --label sweep=a --label sweep=b":           `both "a" and "b"`,
		"jobs --label sweep=a --label sweep=b":             `both "a" and "b"`,
		"submit --gpus 1 --label a=1 --label a=2 -- train": `both "1" and "2"`,
		"cancel --user ada --user admin":                   "only once",
		"cancel --array 1 --array 5":                       "only once",
		"submit --gpus 1 --requeue-after 0s -- train":      "requeue_after: must be over 0",
		"submit --gpus 1 --work 0s":                        "work: must be over 0",
	} {
		sh.expect(line, exitBadInput, text)
	}
	sh.expect("describe 5", 0, "State: queued", "Grace: 1ms")
}

func TestAnOperatorsDay(t *testing.T) {
	sh, site := shellOnSite(t)
	sh.expect("status", 0, "Cap: 64 kW", "4 running, 0 queued")
	sh.expect("cap set 0.05MW --reason grid", 0, "50 kW, in force")
	sh.expect("cap set 55 kW", 0, "55 kW, in force")
	sh.expect("swing ready maybe", exitBadInput, "neither on nor off")
	sh.expect("swing ready on", 0, "as much as it takes")
	sh.expect("status", 0, "Held down by: ", "in any amount to be ready for a stall")
	sh.expect("swing ready off", 0, "at most about 0.7% of")
	sh.expect("cap set 55 000", exitBadInput, "not power")
	sh.expect("cap set 50kW", 0)
	sh.expect("cap set 57,5MW", exitBadInput, "commas")
	sh.expect("cap set 20kW --feeder 7", 0, "no nodes")
	sh.expect("cap set none --feeder 7", 0)
	sh.expect("cap history", 0, "admin site 64 kW 50 kW grid")
	sh.expect("grants node-0", 0, "confirmed")
	sh.expect("coherence", 0, "4 of 4")
	sh.expect("offsets 1", 0, "ORDER")
	sh.expect("energy", 0, "default 0 4 16")
	sh.expect("drain node-3 --reason fan", 0, "no new jobs")
	sh.expect("nodes", 0, "node-3 1 draining", "fan")
	sh.expect("nodes remove node-3", exitBadInput, "--powered-off")
	sh.expect("controllers", 0, "leader", "follower")
	sh.expect("lock", exitFailed, "simulated")

	path := filepath.Join(t.TempDir(), "backup")
	sh.expect("backup "+path, 0)
	sh.expect("backup "+path, exitBadInput, "--force")
	if err := os.Symlink(path, path+"-link"); err != nil {
		t.Fatal(err)
	}
	sh.expect("backup --force "+path+"-link", exitBadInput, "not a plain file")
	data, _ := os.ReadFile(path)
	if saved, err := apitest.OpenBackup(t, site.Cluster, data); err != nil || saved.Book().Cap != 50_000 {
		t.Errorf("the backup: %v", err)
	}

	sh.expect("tokens revoke founder", 0)
	sh.expect("tokens", exitFailed, "revoked")
	t.Setenv("SPLAY_TOKEN", sh.expect("recover-token "+site.Dir, 0))
	sh.expect("tokens", 0, "founder admin operator - - revoked")
}

func TestAnUnknownOutcomeIsSettledByItsKey(t *testing.T) {
	sh, site := shellOnSite(t)
	var mend func()
	site.With(func(w *sim.World) {
		mend = w.Hit(scenario.StallDisk, sim.ControllerProcess(1), sim.ControllerProcess(2), sim.ControllerProcess(3))
	})
	sh.expect("submit --gpus 32 --timeout 1s --key k -- train", exitUnknown, "outcome unknown", "--key k")
	site.With(func(*sim.World) { mend() })
	sh.expect("submit --gpus 32 --key k -- train", 0, "job 5")
	sh.expect("describe 6", exitFailed, "there is no job 6")
}

func TestExitCodesWhenAControllerIsCutOff(t *testing.T) {
	sh, site := shellOnSite(t)
	leader := site.Leader()
	t.Setenv("SPLAY_CONTROLLERS", site.Addresses[leader-1])
	site.Cut(sim.ControllerProcess(leader))
	sh.expect("jobs", 0, "stale (", "job-4")
	sh.expect("jobs --strict --timeout 2s", exitUnavailable)
	sh.expect("submit --gpus 32 --timeout 1s -- train", exitUnavailable, "majority")
	saved := sh.expect("backup - --stale", 0, "may lack acknowledged changes")
	if backup, err := apitest.OpenBackup(t, site.Cluster, []byte(saved)); err != nil || !bytes.Contains(backup.Encode(), []byte("job-4")) {
		t.Errorf("the stale backup lacks a job: %v", err)
	}
	gone := httptest.NewServer(nil)
	gone.Close()
	sh.expect("backup - --timeout 3s --controllers "+site.Addresses[leader-1]+","+gone.Listener.Addr().String(), exitUnavailable, "majority")
}

func TestWaitReportsEachOfManyJobsInOrder(t *testing.T) {
	sh, _ := shellOnSite(t)
	sh.expect("submit --gpus 32 --array 1-2500 -- train", 0, "jobs 5-2504")
	sh.expect("cancel 5-1200 1202-2504", 0)
	var last sync.WaitGroup
	defer last.Wait()
	last.Go(func() { time.Sleep(300 * time.Millisecond); sh.expect("cancel 1201", 0) })
	printed := json.NewDecoder(strings.NewReader(sh.expect("wait -o json 2000-2505 5-1999 7", exitJobFailed, "job 1201 did not succeed", "no job 2505")))
	var want []int
	for _, r := range [][2]int{{2000, 2504}, {5, 1999}, {7, 7}} {
		for id := r[0]; id <= r[1]; id++ {
			want = append(want, id)
		}
	}
	for _, id := range want {
		var job struct {
			ID    int `json:",string"`
			State string
		}
		if err := printed.Decode(&job); err != nil || job.ID != id || job.State != "JOB_STATE_CANCELLED" {
			t.Fatalf("in the place of job %d: %+v, %v", id, job, err)
		}
	}
}
