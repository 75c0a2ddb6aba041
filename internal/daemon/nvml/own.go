package nvml

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"splay/internal/base/bounded"
	"splay/internal/base/durable"
	"splay/internal/base/site"
)

// ownFile, in an agent's directory, has the limits that the site had set itself, in watts by UUID.
// A card that had its default limit is not in it.
const ownFile = "own-limits.json"

// OwnLimits is the record of the limits that a node's cards had before splay set any.
type OwnLimits struct {
	dir string
	// look says that the cards may still have those limits.
	look bool

	mu     sync.Mutex
	limits map[string]site.Watts
	// err is why the record could not be read or written. Such a record is not written again.
	err error
}

// OpenOwnLimits reads the record in an agent's directory. Unless splay governs the
// node, each card's present limit is put on record before anything is done with it.
func OpenOwnLimits(dir string, governed bool) *OwnLimits {
	o := &OwnLimits{dir: dir, look: !governed}
	if o.err = readJSON(filepath.Join(dir, ownFile), &o.limits); o.limits == nil {
		o.limits = map[string]site.Watts{}
	}
	return o
}

// of returns a card's own limit, or with an error the one on record.
func (o *OwnLimits) of(node Node, accelerator int, card Card) (site.Watts, error) {
	var present site.Watts
	var err error
	if o.look {
		present, err = node.Limit(accelerator)
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	own := cmp.Or(o.limits[card.UUID], card.Standard)
	if !o.look || err != nil || present == own || card.Floored(present) {
		return own, err
	}
	if o.limits[card.UUID] = present; present == card.Standard {
		delete(o.limits, card.UUID)
	}
	if o.err == nil {
		o.err = o.save()
	}
	return present, nil
}

func (o *OwnLimits) save() error {
	data, err := json.Marshal(o.limits)
	if err != nil {
		return err
	}
	return errors.Join(os.MkdirAll(o.dir, 0o700), durable.WriteFile(filepath.Join(o.dir, ownFile), data, 0o600))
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

// readJSON leaves into as it is if there is no file.
func readJSON(path string, into any) error {
	data, err := bounded.ReadFile(path, bounded.Small)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if err := json.Unmarshal(data, into); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}
