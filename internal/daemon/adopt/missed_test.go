package adopt

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"splay/internal/base/site"
	"splay/internal/power/wire"
	"splay/test/openbug"
)

func TestTheNotesSayWhatRanWhileTheAgentWasFrozen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, began := new(Adopter), time.Now()
		a.found([]Work{{Gang: "old", Slots: 1}})
		a.takeEnded(nil, began)
		time.Sleep(10 * time.Second)
		ended := []note{
			{Work: Work{Gang: "new", Slots: 1}, written: began.Add(time.Second), renamed: began.Add(7 * time.Second)},
			{Work: Work{Gang: "old", Slots: 1}, written: began, renamed: began.Add(time.Second)},
		}
		if _, looked := a.takeEnded(ended, time.Now()); looked {
			t.Error("the notes may be removed before the agent has looked again")
		}
		a.found(nil)
		if all, _ := a.takeEnded(ended, time.Now()); len(all) != 2 || heldSeconds(all) != 7 {
			t.Errorf("the missed work is %v", all)
		}
		a.missed = nil // the controllers have it
		if all, _ := a.takeEnded(ended, time.Now()); len(all) != 0 {
			t.Errorf("a note that could not be removed is missed again: %v", all)
		}
	})
}

func TestAJobWhoseNoteWasRemovedWhileNoAgentRanLeavesATrace(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, "train.job")
	if err := errors.Join(os.WriteFile(path, []byte("gang=train\ngpus=0\n"), 0o600), os.Remove(path)); err != nil {
		t.Fatal(err)
	}
	a := new(Adopter)
	k := Keeper{Adopter: a, Notes: Notes{Dir: dir, Cards: make([]string, 8)}, File: filepath.Join(t.TempDir(), "missed")}
	k.load()
	a.found(nil)
	if err := k.keep(); err != nil {
		t.Fatal(err)
	}
	_, request := a.request(time.Now(), func() {})
	openbug.Expect(t, "a job with no ended note is not billed", proto.Size(request) == 0, "the agent's first call is {%v}", request)
}

func heldSeconds(all []missed) (held float64) {
	for _, m := range all {
		held += float64(m.Slots.Count()) * m.To.Sub(m.From).Seconds()
	}
	return held
}

func TestAJobThatEndedWithNoAgentEndsWhenItsNoteSays(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, now := &Adopter{kept: true, gangs: map[site.JobID]string{1: "x"}}, time.Now()
		a.Run([]wire.Task{{Job: 1, Slots: 1}})
		a.found(nil)
		if ended := a.Ended(nil); len(ended) > 0 {
			t.Errorf("before the notes are read: %v", ended)
		}
		a.takeEnded([]note{{Work: Work{Gang: "x", Slots: 1}, written: now.Add(-100 * time.Second), renamed: now.Add(-90 * time.Second)}}, now)
		if ended := a.Ended(nil); len(ended) != 1 || ended[0].Ago != 90*time.Second {
			t.Errorf("the ends are %v", ended)
		}
	})
}

func TestMissedWorkIsBilledWhatItHeld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, noted := new(Adopter), time.Now().UnixNano()
		for _, w := range []Work{{Gang: "g", Slots: 3}, {Gang: "g", Slots: 0xff}, {Gang: "g", Slots: 1}, {Gang: "newer", Slots: 1}, {Gang: "g", Slots: 1, Began: noted}} {
			for range 10 {
				a.found([]Work{w})
				time.Sleep(time.Second)
			}
		}
		a.found(nil)
		if billed := heldSeconds(a.missed); billed != 130 {
			t.Errorf("130 s are billed as %.0f", billed)
		}
	})
}

func TestAnUpgradedAgentDoesNotOfferTheNotesThatTheLastLeft(t *testing.T) {
	written := time.Now()
	for upgraded, want := range map[bool]int{true: 0, false: 1} {
		synctest.Test(t, func(t *testing.T) {
			dir := t.TempDir()
			k := Keeper{Adopter: new(Adopter), Notes: Notes{Dir: dir, Cards: []string{""}}, File: filepath.Join(dir, "missed.json")}
			files := map[string]string{filepath.Join(dir, "old.ended"): "gang=old\ngpus=0\n"}
			if !upgraded {
				files[k.File] = "null"
			}
			for path, text := range files {
				if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
					t.Fatal(err)
				}
			}
			time.Sleep(time.Until(written.Add(24 * time.Hour)))
			k.load()
			k.Adopter.found(nil)
			if err := k.keep(); err != nil || len(k.saved) != want {
				t.Errorf("upgraded %v: the missed work is %v: %v", upgraded, k.saved, err)
			}
			if left, _ := filepath.Glob(filepath.Join(dir, "*")); len(left) != 1 || left[0] != k.File {
				t.Errorf("the files left are %v", left)
			}
		})
	}
}

func TestAnEndThatNobodyHasHeardKeepsItsDateThroughRestarts(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, "x.ended")
	if err := os.WriteFile(path, []byte("gang=x\ngpus=0\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	left := time.Now()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(left.Add(time.Second)))
		assigned := func() *Adopter {
			a := &Adopter{gangs: map[site.JobID]string{1: "x"}}
			a.Run([]wire.Task{{Job: 1, Slots: 1}})
			return a
		}
		live := func(a *Adopter) *Adopter {
			k := Keeper{Adopter: a, Notes: Notes{Dir: dir, Cards: []string{""}}, File: filepath.Join(dir, "missed.json")}
			k.load()
			a.found(nil)
			if err := k.keep(); err != nil {
				t.Fatal(err)
			}
			time.Sleep(time.Minute)
			return a
		}
		live(assigned())
		if _, err := os.Stat(path); err != nil {
			t.Errorf("the note went before its task: %v", err)
		}
		live(new(Adopter)) // it reaches no controller
		if ended := live(assigned()).Ended(nil); len(ended) != 1 || ended[0].Ago < 3*time.Minute {
			t.Errorf("the ends are %v", ended)
		}
	})
}

func TestAnEndKeepsItsDateThroughASecondFreeze(t *testing.T) {
	for _, readBetween := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			a, began := &Adopter{kept: true, gangs: map[site.JobID]string{1: "x"}}, time.Now()
			notes := []note{{Work: Work{Gang: "x", Slots: 1}, written: began, renamed: began.Add(time.Second)}}
			a.Run([]wire.Task{{Job: 1, Slots: 1}})
			a.found([]Work{notes[0].Work})
			time.Sleep(5 * time.Second)
			a.found(nil)
			if readBetween {
				a.takeEnded(notes, time.Now())
			}
			time.Sleep(5 * time.Second)
			ended := a.Ended(nil)
			a.found(nil)
			a.takeEnded(notes, time.Now())
			if ended = a.Ended(ended); len(ended) == 0 || ended[0].Ago != 9*time.Second || ended[len(ended)-1].Ago != 9*time.Second {
				t.Errorf("notes read between the two %v: the ends are %v", readBetween, ended)
			}
		})
	}
}

func TestAnEndIsNotDatedByALaterRunOfItsGang(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, began := &Adopter{kept: true, gangs: map[site.JobID]string{1: "x"}}, time.Now()
		part := func(from, to int) note {
			return note{Work: Work{Gang: "x", Slots: 1}, written: began.Add(time.Duration(from) * time.Second), renamed: began.Add(time.Duration(to) * time.Second)}
		}
		time.Sleep(time.Minute)
		a.Run([]wire.Task{{Job: 1, Slots: 1}})
		a.found(nil)
		a.takeEnded([]note{part(25, 30), part(0, 3), part(1, 5)}, time.Now())
		if ended := a.Ended(nil); len(ended) != 1 || ended[0].Ago != 55*time.Second {
			t.Errorf("the ends are %v", ended)
		}
	})
}

func TestANoteThatItsGangHasOutlivedDatesNoEnd(t *testing.T) {
	a, work := &Adopter{gangs: map[site.JobID]string{1: "x"}}, Work{Gang: "x", Slots: 2}
	a.Run([]wire.Task{{Job: 1, Slots: 3}})
	a.found([]Work{work})
	if a.mayDateATask(note{Work: work, renamed: time.Now().Add(-time.Minute)}) {
		t.Error("it is left for the next agent")
	}
}
