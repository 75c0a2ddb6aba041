package cli

import "testing"

func TestACommandThatTakesAnArraysFirstJobSaysSo(t *testing.T) {
	sh, _ := shellOnSite(t)
	sh.expect("submit --gpus 1 --array 0-9 --hold -- train", 0)
	const note = "only the first job of array 5"
	sh.expect("update 5 --time 1h", 0, note, "job 5 is updated")
	sh.expect("signal 5 USR1", exitFailed, note)
	sh.expect("requeue 5", exitFailed, note)
}
