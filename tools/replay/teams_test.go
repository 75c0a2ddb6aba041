package main

import (
	"testing"
	"time"
)

func TestATeamsWaitBesideABorrowerIsTimed(t *testing.T) {
	jobs := []*job{{user: "a", size: 8, length: time.Hour}, {user: "a", size: 8, length: time.Hour}, {user: "b", size: 8, submitted: time.Minute, length: time.Minute}}
	teams := []*team{{name: "a", part: 0.5}, {name: "b", part: 0.5}}
	result, preemptions := replayTeams(jobs, options{width: 8, nodes: 2}, teams, 0)
	if b := teams[1]; b.spells != 1 || b.late != 0 || b.longest != 10*time.Second || preemptions != 1 || result.used != 1 {
		t.Errorf("%+v after %d preemptions, and the second team is %+v", result, preemptions, *b)
	}
}
