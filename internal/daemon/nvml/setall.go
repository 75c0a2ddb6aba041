package nvml

import (
	"errors"

	"splay/internal/base/site"
)

var errUnrecorded = errors.New("it keeps the site's own limit, which cannot be put on record")

// Floor sets every card that answers to its lowest limit, to stay. It returns how
// many it has set, and an error that names the others.
// It also clears the ballast that a guard may have left.
func Floor(node Node, own *OwnLimits) (int, error) {
	useLastingBallast(node, own.dir)
	floored, err := setAll(node, func(accelerator int, card Card) error {
		_, _ = own.of(node, accelerator, card) // a card is floored even if its limit cannot be read
		if own.mustStay(card) {
			return errUnrecorded
		}
		return errors.Join(node.SetLimit(accelerator, card.Lowest), node.Persist(accelerator), node.SetLeast(accelerator, 0))
	})
	return len(floored), errors.Join(err, own.failure())
}

// Restore gives every card that answers its own limit and preset, and no least draw. It returns what Floor does.
func Restore(node Node, own *OwnLimits) (int, error) {
	if err := own.failure(); err != nil {
		return 0, err
	}
	useLastingBallast(node, own.dir)
	restored, err := setAll(node, func(accelerator int, card Card) error {
		limit, err := own.of(node, accelerator, card)
		if err != nil {
			return err
		}
		return errors.Join(node.SetLeast(accelerator, 0), node.SetLimit(accelerator, limit))
	})
	if own.governed || own.Taken() {
		err = errors.Join(err, own.gaveBack(restored, err == nil))
	}
	return len(restored), errors.Join(err, own.GiveBackPresets(node), own.failure())
}

// SetLimits gives every card that answers a limit, and no least draw.
func SetLimits(node Node, limits []site.Watts) error {
	_, err := setAll(node, func(accelerator int, _ Card) error {
		return errors.Join(node.SetLimit(accelerator, limits[accelerator]), node.SetLeast(accelerator, 0))
	})
	return err
}

// setAll returns the UUIDs of the cards that it has set.
func setAll(node Node, set func(accelerator int, card Card) error) (done []string, _ error) {
	cards, errs := each(node.Count(), func(accelerator int) (Card, error) {
		card, err := node.Describe(accelerator)
		if err != nil {
			return card, err
		}
		return card, set(accelerator, card)
	})
	for i, err := range errs {
		if err == nil {
			done = append(done, cards[i].UUID)
		}
	}
	return done, errors.Join(errs...)
}
