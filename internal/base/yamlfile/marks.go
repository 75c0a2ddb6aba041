package yamlfile

import (
	"fmt"
	"regexp"

	"go.yaml.in/yaml/v4"
)

// ownTag matches the tags that YAML itself defines.
var ownTag = regexp.MustCompile(`^(|!!(str|int|float|bool|null|map|seq|merge|timestamp|binary))$`)

// checkMarks refuses a word that the library would drop as a tag or an anchor, though it was most likely meant as text.
func checkMarks(node *yaml.Node) error {
	word := ""
	if !ownTag.MatchString(node.Tag) {
		word = node.Tag
	} else if node.Anchor != "" && node.Kind == yaml.ScalarNode && node.Style == 0 && node.Value == "" {
		word = "&" + node.Anchor
	}
	if word != "" {
		return fmt.Errorf("line %d: YAML does not take %q as text; put the value in quotes", node.Line, word)
	}
	for _, child := range node.Content {
		if err := checkMarks(child); err != nil {
			return err
		}
	}
	return nil
}
