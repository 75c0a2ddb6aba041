package adopt

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"splay/internal/cluster/state"
)

func readDatedNotes(t *testing.T, dir string) []Work {
	t.Helper()
	work, err := (&Notes{Dir: dir, Cards: []string{"GPU-a", "GPU-b", "", "GPU-d"}}).Read()
	if err != nil {
		t.Fatal(err)
	}
	return work
}

func TestNotesAreAddedUpAndABadOneHarmsNoOther(t *testing.T) {
	dir := t.TempDir()
	for i, note := range []string{
		"gang=stale\ngpus=0",
		"gang=a\r\nname=n\xffé\x1b[0m" + strings.Repeat("é", 100) + "\r\nmembers=4\r\npriority=2000\r\ngpus=0,1\r\nlater=field\r\n",
		"gang=b\nuser=ada\ngpus=GPU-d", "gang=b\nuser=ada\ngpus=2",
		"gpus=1", "gang=c\ngpus=4", "gang=c\ngpus=GPU-z", "gang=c\ngpus=1\nmembers=-1", "gang=c\ngpus=1\npriority=high", "gang=c",
	} {
		path, written := filepath.Join(dir, strconv.Itoa(i)+noteSuffix), time.Unix(int64(i), 0)
		if err := os.WriteFile(path, []byte(note), 0o600); err != nil || os.Chtimes(path, written, written) != nil {
			t.Fatal(err)
		}
	}
	want := []Work{
		{Gang: "a", Name: "n\ufffdé [0m" + strings.Repeat("é", 59), User: state.UnknownUser, Priority: 1000, Slots: 0b0011, Members: 1, Total: 4},
		{Gang: "b", User: "ada", Slots: 0b1100, Members: 2},
	}
	if got := readNotes(t, dir); !slices.Equal(got, want) {
		t.Errorf("got  %+v\nwant %+v", got, want)
	}
	if got := readNotes(t, filepath.Join(dir, "absent")); got != nil {
		t.Errorf("with no directory: %+v", got)
	}
}

func TestSlurmsScriptWritesANoteAndNeverFails(t *testing.T) {
	dir := t.TempDir()
	script, err := os.ReadFile("../../../packaging/slurm/splay-note")
	if err != nil {
		t.Fatal(err)
	}
	run := func(settings, context string) string {
		t.Helper()
		if err := os.WriteFile(filepath.Join(dir, "splay.conf"), []byte(settings), 0o600); err != nil {
			t.Fatal(err)
		}
		cmd := exec.CommandContext(t.Context(), "sh", "-c", string(script), filepath.Join(dir, "splay-note"))
		cmd.Env = []string{
			"SLURM_SCRIPT_CONTEXT=" + context, "SLURM_CLUSTER_NAME=c", "SLURM_JOB_ID=7", "SLURM_JOB_USER=ada", "SLURM_JOB_NUM_NODES=2",
			"SLURM_JOB_GPUS=0,1", "SLURM_JOB_PARTITION=urgent", "SLURM_JOB_NAME=$(id) %s\nuser=bob",
		}
		output, err := cmd.Output()
		if err != nil {
			t.Errorf("%s with %q: %v", context, settings, err)
		}
		return string(output)
	}
	settings := "NOTES='" + dir + "/notes'\nPRIORITIES='low=-1 urgent=10'\nCARDS='0=3 3=0'"
	run(settings, "prolog_slurmd")
	want := []Work{{Gang: "slurm/c/7/0", Name: "slurm-7 $(id) %s user=bob", User: "ada", Priority: 10, Slots: 0b1010, Members: 1, Total: 2}}
	if got := readNotes(t, dir+"/notes"); !slices.Equal(got, want) {
		t.Errorf("got %+v", got)
	}
	if run(settings, "epilog_slurmd"); readNotes(t, dir+"/notes") != nil {
		t.Error("the note outlasts its job")
	}
	if got := run(settings, "prolog_task"); got != "export SPLAY_HOOK=/run/splay/hook.sock\n" {
		t.Errorf("a task is given %q", got)
	}
	run("NOTES='"+dir+"/splay.conf/notes'", "prolog_slurmd")
	run("not ( a script", "prolog_slurmd")
}

// launch starts a shell with two workers, and returns their ids.
func launch(t *testing.T) (pids [2]int) {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), "sh", "-c", "exec 3<&0; for i in 1 2; do cat <&3 >/dev/null & printf '%10d' $!; done; wait")
	input, _ := cmd.StdinPipe()
	output, _ := cmd.StdoutPipe()
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = input.Close(), cmd.Wait() })
	for i := range pids {
		var number [10]byte
		if _, err := output.Read(number[:]); err != nil {
			t.Fatal(err)
		}
		pids[i], _ = strconv.Atoi(strings.TrimSpace(string(number[:])))
	}
	return pids
}

func TestOneLaunchersWorkersAreOneJobUnlessANoteSaysOtherwise(t *testing.T) {
	a, b := launch(t), launch(t)
	guard := statOf(b[0]).PPID // a child of this process, as a guard is of its agent
	on := [][]int{{a[0]}, {a[1]}, {b[0], guard}, {b[1]}, {guard}, nil}
	cards := WatchCards(t.Context(), 1, len(on), "", func(i int) ([]int, error) { return on[i], nil })
	var slots []int
	for _, w := range cards.AddTo([]Work{part("noted", 0b1000, 1)}) {
		if slots = append(slots, int(w.Slots)); w.Members != 1 || w.Total != 1 || w.User == state.UnknownUser {
			t.Errorf("%+v", w)
		}
	}
	if slices.Sort(slots); !slices.Equal(slots, []int{0b0011, 0b0100, 0b1000}) {
		t.Errorf("the jobs have %b", slots)
	}
	if cards.HeldBy(a[1]) != 0b0010 || cards.HeldBy(os.Getpid()) != 0 {
		t.Errorf("a worker holds %b, and a stranger %b", cards.HeldBy(a[1]), cards.HeldBy(os.Getpid()))
	}
}

func TestAJobKeepsItsGangThroughARestartOfTheAgent(t *testing.T) {
	pid := launch(t)[0]
	first := describe(1, pid, statOf(pid))
	first.Gang, first.Slots = "node/1/a parent that has ended", 1
	file := filepath.Join(t.TempDir(), "processes.json")
	if err := (&Cards{users: [][]process{{first}}, file: file}).save(); err != nil {
		t.Fatal(err)
	}
	work := WatchCards(t.Context(), 1, 1, file, func(int) ([]int, error) { return []int{pid}, nil }).AddTo(nil)
	if len(work) != 1 || work[0].Gang != first.Gang {
		t.Errorf("%+v", work)
	}
}

func TestANoteGoesOnlyWhenSlurmSaysThatItsJobHas(t *testing.T) {
	for answer, stays := range map[string]bool{
		"7 RUNNING 0": true, "8 FAILED 0\n7 SUSPENDED 0": true, "error: Unable to contact slurm controller": true,
		"7 NODE_FAIL 0": false, "7 RUNNING 1": false, "error: Invalid job id specified": false,
	} {
		dir, now := t.TempDir(), time.Now()
		if err := os.WriteFile(filepath.Join(dir, "slurm-7.job"), []byte("gang=slurm/c/7/0\ngpus=0"), 0o600); err != nil {
			t.Fatal(err)
		}
		s := Sweeper{Notes: Notes{Dir: dir, Cards: []string{""}}, Busy: new(Cards).Busy, Squeue: func(context.Context, string, string) (string, error) {
			if strings.HasPrefix(answer, "error") {
				return answer, os.ErrInvalid
			}
			return answer, nil
		}}
		_, _ = s.sweep(t.Context(), now), s.sweep(t.Context(), now.Add(askSoonest))
		if got := readNotes(t, dir); (got != nil) != stays {
			t.Errorf("after %q the work is %+v", answer, got)
		}
	}
}

// readNotes checks that each piece of work has a date, and leaves that out.
func readNotes(t *testing.T, dir string) []Work {
	work := readDatedNotes(t, dir)
	for i := range work {
		if began := time.Unix(0, work[i].Began); work[i].Began == 0 || time.Until(began) > time.Minute {
			t.Errorf("the work of %s began at %v", work[i].Gang, began)
		}
		work[i].Began = 0
	}
	return work
}
