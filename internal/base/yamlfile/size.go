package yamlfile

import (
	"fmt"
	"slices"

	"go.yaml.in/yaml/v4"
)

const (
	// maxAliasBytes bounds the text that a document's aliases stand for, all together.
	// The library counts aliases, but a few hundred of a long text make gigabytes.
	maxAliasBytes = 1 << 20
	// nodeBytes is what each key, value and list counts for beyond its text.
	nodeBytes = 8
	// maxFields bounds one mapping, since the library compares every pair of its keys.
	// It is twice as many as fit a job's environment.
	maxFields = 4096
)

// expansion measures a document as if each alias were written out.
type expansion struct {
	anchorBytes map[*yaml.Node]int // of each anchored node that has been measured
	aliasBytes  int
}

// checkSize refuses a document that would cost far more to decode than its length suggests.
func checkSize(document *yaml.Node) error {
	_, err := (&expansion{anchorBytes: map[*yaml.Node]int{}}).measure(document)
	return err
}

func (e *expansion) measure(node *yaml.Node) (int, error) {
	if node.Kind == yaml.AliasNode {
		// An anchor comes before its aliases, so one that is not yet measured contains this one.
		size, measured := e.anchorBytes[node.Alias]
		if !measured {
			return 0, fmt.Errorf("line %d: the alias *%s is inside its own anchor", node.Line, node.Value)
		}
		if e.aliasBytes += size; e.aliasBytes > maxAliasBytes {
			return 0, fmt.Errorf("line %d: the aliases stand for over %d MiB, which is the limit", node.Line, maxAliasBytes>>20)
		}
		return size, nil
	}
	if node.Kind == yaml.MappingNode {
		if err := checkKeys(node); err != nil {
			return 0, err
		}
	}
	size := nodeBytes + len(node.Value)
	for _, child := range node.Content {
		part, err := e.measure(child)
		if err != nil {
			return 0, err
		}
		size += part
	}
	if node.Anchor != "" {
		e.anchorBytes[node] = size
	}
	return size, nil
}

// checkKeys stops at the first repeated key. The library would make an error for every pair of them.
func checkKeys(mapping *yaml.Node) error {
	if fields := len(mapping.Content) / 2; fields > maxFields {
		return fmt.Errorf("line %d: %d fields in one place are over the limit of %d", mapping.Line, fields, maxFields)
	}
	lines := map[string]int{}
	for pair := range slices.Chunk(mapping.Content, 2) {
		key := pair[0]
		if first, repeated := lines[key.Value]; repeated {
			return fmt.Errorf("line %d: %.64q is already given on line %d", key.Line, key.Value, first)
		}
		lines[key.Value] = key.Line
	}
	return nil
}
