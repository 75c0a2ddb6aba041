package faults

import (
	"slices"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/lab/scenario"
	"splay/internal/lab/sim"
)

// upgrade is an operator's way from an earlier release to this one. A controller of the earlier
// one is this code, which halts at any entry or snapshot that it could not have read.
type upgrade struct {
	behind   state.Version              // of the founders' release; 0 if the trial has no upgrade
	tried    map[site.ControllerID]bool // has ever been given the new release
	upgraded map[site.ControllerID]bool // runs it now
}

var mustHappenInUpgrades = []string{
	"jobs acknowledged", "snapshots", "changes of membership",
	"controllers upgraded", "controllers taken back", "upgrades that ended in the storm", "upgrades that ended after it",
}

func (t *trial) startOld() {
	t.upgrade = upgrade{behind: state.Newest - state.Oldest, tried: map[site.ControllerID]bool{}, upgraded: map[site.ControllerID]bool{}}
}

func (t *trial) founders() (ids []site.ControllerID) {
	return t.controllers[:t.scenario.Site.Controllers]
}

func (t *trial) isOld(id site.ControllerID) bool {
	return t.upgrade.behind > 0 && slices.Contains(t.founders(), id) && !t.upgrade.upgraded[id]
}

// changeRelease upgrades a founder. It takes one back instead only when the manual allows that: while
// some member has never run the new release.
func (t *trial) changeRelease(span time.Duration) {
	u, id := &t.upgrade, pick(t, t.founders()...)
	mayGoBack := t.storm.removals == 0 && len(u.tried) < len(t.founders())
	if old := slices.IndexFunc(t.founders(), t.isOld); !t.isOld(id) && (!mayGoBack || t.random.IntN(2) == 0) {
		if old < 0 {
			return
		}
		id = t.founders()[old]
	}
	t.install(id, t.isOld(id), span)
}

func (t *trial) install(id site.ControllerID, upgraded bool, down time.Duration) {
	u := &t.upgrade
	t.say("  controller %d, upgraded: %v", id, upgraded)
	if u.tried[id], u.upgraded[id] = true, upgraded; upgraded {
		t.tally["controllers upgraded"]++
		t.Install(id, 0)
	} else {
		t.tally["controllers taken back"]++
		t.Install(id, u.behind)
	}
	t.lasts(down, t.Hit(scenario.Kill, sim.ControllerProcess(id)))
}

// checkVersion requires that the state holds nothing later than the cluster's version, since any
// controller may be sent it as a snapshot.
func (t *trial) checkVersion() {
	if s := t.newest.State; s.Version() < state.Newest {
		if read, err := state.Decode(s.Encode()); err != nil || read.Version() > s.Version() {
			t.failf("the state is of version %d, and holds something later: %v", s.Version(), err)
		}
	}
}

// finishUpgrade upgrades the controllers that are left, one at a time, and requires that the version then rises.
func (t *trial) finishUpgrade() {
	if t.upgrade.behind == 0 {
		return
	}
	if t.newest.State.Version() == state.Newest {
		t.tally["upgrades that ended in the storm"]++
		return
	}
	for _, id := range t.founders() {
		if t.isOld(id) {
			t.install(id, true, 100*ms)
			t.RunUntil(t.Now() + 3*time.Second)
		}
	}
	for deadline := t.Now() + 5*time.Second; t.newest.State.Version() < state.Newest; t.RunUntil(t.Now() + 100*ms) {
		if t.Now() > deadline {
			t.failf("all are upgraded, and the version is still %d", t.newest.State.Version())
		}
	}
	t.tally["upgrades that ended after it"]++
}
