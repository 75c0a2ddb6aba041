package nvml

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"sync"

	"splay/internal/base/durable"
	"splay/internal/base/site"
)

// ownFile, in an agent's directory, has the limits that the site had set itself, in watts by UUID.
// A card that had its default limit is not in it.
const ownFile = "own-limits.json"

// takenFile exists while some card's limit may be splay's. So that is known even without the node's enrolment.
const takenFile = "limits-taken.json"

// taking is what takenFile holds.
type taking struct {
	// Floor is the limit that splay leaves a card with. Once it no longer governs the node, a higher one is the site's.
	Floor site.Watts `json:"floor_w"`
	// Back lists by UUID the cards that have been given back.
	Back []string `json:"back"`
}

// OwnLimits is the record of the limits that a node's cards had before splay set any.
type OwnLimits struct {
	dir      string
	governed bool
	taken    *taking // nil if there is no takenFile

	mu     sync.Mutex
	limits map[string]site.Watts
	// err is why the record could not be read or written. Such a record is not written again.
	err error
	// unwritten says that err is that of a write.
	unwritten bool
}

// OpenOwnLimits reads the record in an agent's directory. Unless splay governs the
// node, each card's present limit is put on record before anything is done with it.
func OpenOwnLimits(dir string, governed bool) *OwnLimits {
	o := &OwnLimits{dir: dir, governed: governed}
	if o.err = durable.ReadObject(filepath.Join(dir, ownFile), &o.limits); o.limits == nil {
		o.limits = map[string]site.Watts{}
	}
	if err := durable.ReadObject(filepath.Join(dir, takenFile), &o.taken); err != nil {
		o.taken = &taking{Floor: math.MaxInt64} // any limit may be splay's
	}
	return o
}

// Taken reports whether splay has set limits that it has not given back.
func (o *OwnLimits) Taken() bool { return o.taken != nil }

// AllTaken reports whether splay has set limits, and has given back none of them.
func (o *OwnLimits) AllTaken() bool { return o.taken != nil && len(o.taken.Back) == 0 }

// Take records that splay is about to set the cards' limits, and that it leaves them at floor.
func (o *OwnLimits) Take(floor site.Watts) error { return o.write(takenFile, taking{Floor: floor}) }

// gaveBack records the cards that have their own limits again, which may be all.
func (o *OwnLimits) gaveBack(uuids []string, all bool) error {
	if !all {
		return o.write(takenFile, taking{Floor: cmp.Or(o.taken, new(taking)).Floor, Back: uuids})
	}
	return durable.Remove(filepath.Join(o.dir, takenFile))
}

// of returns a card's own limit, or with an error the one on record.
func (o *OwnLimits) of(node Node, accelerator int, card Card) (site.Watts, error) {
	var present site.Watts
	var err error
	back := o.taken != nil && slices.Contains(o.taken.Back, card.UUID)
	look := back || !o.governed
	if look {
		present, err = node.Limit(accelerator)
		look = back || o.taken == nil || present > o.taken.Floor
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	own := cmp.Or(o.limits[card.UUID], card.Standard)
	if !look || err != nil || present == own || card.Floored(present) {
		return own, err
	}
	if o.limits[card.UUID] = present; present == card.Standard {
		delete(o.limits, card.UUID)
	}
	if o.err == nil {
		o.err = o.write(ownFile, o.limits)
		o.unwritten = o.err != nil
	}
	return present, nil
}

// mustStay reports whether a card is to keep a limit of the site's, because nothing else holds that figure.
// The cap comes first on a node that may be counted at its floor.
func (o *OwnLimits) mustStay(card Card) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.unwritten && o.limits[card.UUID] != 0 && !o.governed && !o.Taken()
}

func (o *OwnLimits) write(name string, record any) error {
	return errors.Join(durable.MkdirAll(o.dir), durable.WriteObject(filepath.Join(o.dir, name), record))
}

func (o *OwnLimits) failure() error {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.err != nil {
		return fmt.Errorf("the record of the site's own limits: %w", o.err)
	}
	return nil
}

// Each returns the own limit of each card in a survey, or 0 for one that does not answer. It sets none.
func (o *OwnLimits) Each(node Node, found *Survey) ([]site.Watts, error) {
	limits, _ := each(node.Count(), func(accelerator int) (site.Watts, error) { // a bad card is found out by its other calls
		if err := found.Errors[accelerator]; err != nil {
			return 0, err
		}
		return o.of(node, accelerator, found.Cards[accelerator])
	})
	return limits, o.failure()
}
