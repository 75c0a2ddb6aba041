package yamlfile

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"go.yaml.in/yaml/v4"
)

// ErrNoValue is in the error for an empty field. The rest of the document has then been decoded.
var ErrNoValue = errors.New("has no value; give one, or leave the field out")

// Options adjust how a file is read, and what counts as an empty field.
type Options struct {
	// MayBeEmpty names fields at the top of the document that may be empty, as may whatever they hold.
	MayBeEmpty []string
	// Verbatim names lists at the top of the document whose items are read as they are written, so that null is a word there.
	Verbatim []string
	// RefuseBlank counts "" as no value too. It is for files in which the empty text would select a default.
	RefuseBlank bool
	// Unquote takes "2" and "true" in quotes, as templates write them, for a field that is a number or a switch.
	Unquote bool
}

// checkEmpty refuses the first field or item under node that has no value, as a template leaves one whose variable
// is not set. The library would take the field for one that was left out, and would drop the item.
func (o Options) checkEmpty(node *yaml.Node) error {
	for i, child := range node.Content {
		value, inside := cmp.Or(child.Alias, child), Options{RefuseBlank: o.RefuseBlank}
		null := value.ShortTag() == "!!null"
		switch {
		case node.Kind == yaml.DocumentNode:
			inside = o
		case node.Kind == yaml.SequenceNode && null:
			return fmt.Errorf("line %d: an item of this list is empty", child.Line)
		case node.Kind == yaml.MappingNode && i%2 == 1:
			key := node.Content[i-1]
			if slices.Contains(o.MayBeEmpty, key.Value) || !null && slices.Contains(o.Verbatim, key.Value) {
				continue
			}
			blank := value.Kind == yaml.ScalarNode && strings.TrimSpace(value.Value) == ""
			if null || blank && o.RefuseBlank {
				return fmt.Errorf("line %d: %.40s: %w", key.Line, key.Value, ErrNoValue)
			}
			if key.ShortTag() == "!!merge" { // its fields are those of this mapping
				inside = o
			}
		}
		if err := inside.checkEmpty(child); err != nil {
			return err
		}
	}
	return nil
}
