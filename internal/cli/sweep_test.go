//go:build linux

package cli

import (
	"strings"
	"testing"
)

func TestSweepsAreSubmittedListedAndCancelledTogether(t *testing.T) {
	sh, _ := shellOnSite(t)
	sh.expect("submit --gpus 32 --work 1h --array 0-4:2,7 -J lr --label sweep=a --mem 1.5G --grace 2m", 0, "submitted array 5, as jobs 5-8")
	sh.expect("submit --gpus 32 --work 1h --array 1-3 --parsable --user bob", 0, "9-11")
	sh.expect("jobs --array 5", 0, "8 lr[7]", "5 lr[0]")
	sh.expect("describe 6", 0, "index 2 of array 5", "at most 1.5 GiB")
	sh.expect("cancel 8-9", 0, "cancelled jobs 8-9")
	sh.expect("cancel --label sweep=a", 0, "cancelled jobs 5-7")
	sh.expect("cancel --user bob --state running", 0, "no such job")
	sh.expect("cancel --user bob", 0, "cancelled jobs 10-11")
	sh.expect("wait 10-11", 5, "job 10 did not succeed", "job 11 did not succeed")
	for line, text := range map[string]string{
		"cancel": "name the jobs", "cancel --state queued": "name the jobs", "cancel --user= --label a=b": "need a value", "cancel 9-3": "backward",
		"submit -G 1 --work 1s --array 0-99999999": "limit is 5000", "submit -G 1 --work 1s --array 0-9%0": "over 0", "submit -G 1 --work 1s --mem lots": "not a size",
		"quota set --priority 1": "name one user", "quota set ada --gpus -1": "--gpus",
	} {
		sh.expect(line, 2, text)
	}
}

func TestNoCommandTakesAnArrayForItsFirstJobInSilence(t *testing.T) {
	sh, _ := shellOnSite(t)
	sh.expect("submit --gpus 1 --array 0-2 --hold -J lr -- true", 0, "array 5, as jobs 5-7")
	sh.expect("submit --gpus 32 --work 1h --array 0-2 -J wide", 0, "array 8, as jobs 8-10")
	sh.expect("jobs 5", 0, "7 lr[2]", "5 lr[0]")
	sh.expect("describe 5", 0, "`splay jobs 5` lists all")
	sh.expect("hold 8", 0, "among 8-10, 3 in all")
	sh.expect("release 8-8", 0, "released job 8")
	sh.expect("release 8 9", 0, "released job 8 released job 9")
	sh.expect("describe 10", 0, "held")
	sh.expect("release 8", 0, "among 8-10")
	for _, line := range []string{"logs 5", "events --job 5", "offsets 5", "cancel 5"} {
		sh.expect(line, 0, "only the first job of array 5, which is jobs 5-7")
	}
	sh.expect("cancel --array 5", 0, "cancelled jobs 6-7")
	sh.expect("wait 5", exitJobFailed, "job 5 did not succeed", "job 7 did not succeed")
	if one := sh.expect("wait -o json 5-5", exitJobFailed); strings.Count(one, `"state"`) != 1 {
		t.Errorf("a wait for the first job alone printed %s", one)
	}
}

func TestAQuotaThatWouldBindNobodyIsRefusedOrMarked(t *testing.T) {
	sh, _ := shellOnSite(t)
	sh.expect("quota set vision --gpus 8", 0, "no user has the name vision yet")
	sh.expect("projects set vision --everyone", 0)
	sh.expect("projects set llm --add ada", 0)
	sh.expect("quota", 0, "vision 8 0 0 0 - no such user")
	sh.expect("quota set llm --gpus 8", exitFailed, "llm is a project")
	sh.expect("quota set vision --gpus 4", exitFailed, "vision is a project")
	sh.expect("quota set vision --reset", 0)
	sh.expect("tokens create llm --role user", 0)
	sh.expect("quota set llm --gpus 8", 0, "user llm may hold 8")
}

func TestQuotasAreSetAndManyNodesDrained(t *testing.T) {
	sh, _ := shellOnSite(t)
	sh.expect("quota set --default --gpus 8", 0, "by default a user may hold 8")
	sh.expect("quota set oncall --gpus any --priority 100", 0, "oncall may hold any accelerators, at a priority of up to 100")
	sh.expect("quota", 0, "(default) 8", "oncall any 0 100 0")
	sh.expect("submit --gpus 9 --work 1s", 1, "may hold 8")
	sh.expect("quota set oncall --reset", 0, "oncall may hold 8")
	sh.expect("drain node-[0-1] nowhere node-3 --reason firmware", exitUnknown, "node-0 takes no", "node-1 takes no", "node-3 takes no", "nowhere")
}
