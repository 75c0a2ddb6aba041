package e2e

import (
	"errors"
	"flag"
	"fmt"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"splay/internal/cluster/consensus"
	"splay/internal/cluster/state"
	"splay/internal/daemon/store"
)

var release = flag.String("release", "", "the `program` of the release that the tests of upgrades start from; .ci/upgrade sets it")

func TestALaterReleasesDiskIsRefusedByName(t *testing.T) {
	sh := newShell(t)
	_, flags := sh.prepareControllers()
	later := state.New(state.DefaultLeast)
	later.SetVersion(state.Newest + 1)
	disk, _, err := store.Open(filepath.Join(sh.dir, "c1"))
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(disk.Write(consensus.Found(1, consensus.Founders(1, 2, 3), 0, later.Encode())), disk.Close()); err != nil {
		t.Fatal(err)
	}
	sh.write("saved", string(later.Encode()))
	for _, line := range []string{"controller" + flags(1), "controller restore saved" + flags(2)} {
		if output, code := sh.try(line); code != 2 || !strings.Contains(output, "a later release of splay wrote it") {
			t.Errorf("%s: exit code %d\n%s", line, code, output)
		}
	}
}

// The new controllers never hear the last old one, or hear it only through another.
func TestUpgradeOfThreeWithALinkCut(t *testing.T) {
	s := newMixedSite(t, 3, 0)
	s.step("upgrade half of the agents", func() { s.startAgents(s.next, 1, 2, 3) })
	s.step("upgrade 1", func() { s.startController(s.next, 1) })
	s.step("take 1 and an agent back", func() {
		s.startController(s.old, 1)
		s.startAgents(s.old, 1)
	})
	s.step("upgrade 1 again, and have it lead", func() {
		s.startController(s.next, 1)
		s.lead(1)
	})
	var mend func()
	s.step("cut 2 from 3", func() { mend = s.cut(2, 3) })
	s.step("upgrade 2, and submit there", func() {
		s.startController(s.next, 2)
		s.run("submit --gpus 1 --wait --controllers " + s.address(2) + " -- true")
	})
	s.step("enrol a node", func() { s.startAgents(s.next, mixedNodes+1) })
	s.step("mend the link, and have 3 lead", func() {
		mend()
		s.lead(3)
	})
	s.requireFormat(5)
	s.shows("controllers --controllers "+s.address(1), "An upgrade is under way")
	job := strings.TrimSpace(s.run("submit --gpus 1 --work 1h --parsable"))
	s.shows("describe "+job, "running")
	s.run("cancel --now", job)
	s.run("swing seal off")
	s.run("backup saved --controllers " + s.address(1))
	s.runOld("controller restore saved --config c1.yaml --data-dir gone-back")
	s.step("upgrade 3", func() { s.startController(s.next, 3) })
	s.requireFormat(6)
	s.step("restart an agent that was left behind", func() { s.startAgents(s.old, 4) })
	s.step("upgrade the other agents", func() { s.startAgents(s.next, 1, 4, 5, 6) })
	s.judge()

	s.running["c3"].stop()
	if output, err := s.command(3, s.old, "controller --config c3.yaml").CombinedOutput(); err == nil || !strings.Contains(string(output), "a later release of splay wrote it") {
		t.Errorf("the old release met the upgraded disk with %v:\n%s", err, output)
	}
}

// One controller is down throughout, and comes back as it was. Allocators serve the leases.
func TestUpgradeOfFiveWithOneDown(t *testing.T) {
	s := newMixedSite(t, 5, 2)
	s.step("kill 5", func() { _ = s.running["c5"].end(syscall.SIGKILL) })
	s.step("upgrade half of the agents", func() { s.startAgents(s.next, 1, 2, 3) })
	s.step("upgrade an allocator", func() { s.startAllocator(s.next, 101) })
	for id := 1; id <= 4; id++ {
		s.step(fmt.Sprint("upgrade ", id), func() { s.startController(s.next, id) })
		if id == 2 {
			s.lead(1)
			var mend func()
			s.step("cut 2 from 3", func() { mend = s.cut(2, 3) })
			s.step("mend the link", func() { mend() })
		}
	}
	s.step("enrol a node", func() { s.startAgents(s.next, mixedNodes+1) })
	s.requireFormat(5)
	s.step("start the old 5, and have it lead", func() {
		s.startController(s.old, 5)
		s.lead(5)
	})
	s.requireFormat(5)
	s.step("upgrade 5", func() { s.startController(s.next, 5) })
	s.requireFormat(6)
	s.step("upgrade the other allocator", func() { s.startAllocator(s.next, 102) })
	s.step("upgrade the other agents", func() { s.startAgents(s.next, 4, 5, 6) })
	s.judge()
}

// While 3 restarts, only 4 reaches a majority, so the old release decides when 3 votes again.
func TestUpgradeBesideADeadControllerAndACutLinkReturnsTheVote(t *testing.T) {
	s := newMixedSite(t, 5, 0)
	s.stopLoad()
	_ = s.running["c5"].end(syscall.SIGKILL)
	mend := s.cut(1, 2)
	s.restart(3, s.next, "c3", "controller --config c3.yaml")
	list, votes := "controllers --controllers "+s.address(3), `(?m)^3 +\S+ +(leader|follower) +\d+ +\S+ *$`
	s.matches(list, `(?m)^3 +\S+ +(leader|follower|learner)`)
	time.Sleep(3 * time.Second)
	output, _ := s.try(list)
	mend()
	s.matches(list, votes)
	if !regexp.MustCompile(votes).MatchString(output) {
		t.Errorf("it had no vote until the link was mended:\n%s", output)
	}
}
