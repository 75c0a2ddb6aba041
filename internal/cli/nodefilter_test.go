package cli

import (
	"fmt"
	"regexp"
	"testing"
)

func TestNodesAreChosenByFlags(t *testing.T) {
	sh, _ := shellOnSite(t)
	sh.expect("drain node-3 --reason fan", 0)
	for flags, want := range map[string]string{
		"--state down,draining": "[node-3]", "--feeder 0": "[node-0 node-1]", "--search E-2": "[node-2]", "--feeder 1 --state ready": "[node-2]",
	} {
		got := regexp.MustCompile(`node-\d`).FindAllString(sh.expect("nodes "+flags, 0), -1)
		if fmt.Sprint(got) != want {
			t.Errorf("%s: got %v, want %s", flags, got, want)
		}
	}
	sh.expect("nodes --state ill", exitBadInput, "not one of ready")
	sh.expect("nodes --beneath ups", exitFailed, `no limit or rack "ups"`)
	sh.expect("dashboard --at teatime", exitBadInput, "--at")
}
