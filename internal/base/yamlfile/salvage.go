package yamlfile

import (
	"bytes"
	"slices"

	"go.yaml.in/yaml/v4"
)

// Salvage returns the text of a top-level field from a file that [Decode] refuses, or ""
// if the field is not there or has different values. If the file is not even YAML,
// each line that is not indented is read by itself.
func Salvage(data []byte, field string) string {
	values, parsed := valuesOf(data, field)
	if !parsed {
		for line := range bytes.Lines(data) {
			if line[0] != ' ' && line[0] != '\t' {
				more, _ := valuesOf(line, field)
				values = append(values, more...)
			}
		}
	}
	if values = slices.Compact(values); len(values) != 1 {
		return ""
	}
	return values[0]
}

func valuesOf(data []byte, field string) (values []string, parsed bool) {
	var document yaml.Node
	if yaml.Load(data, &document) != nil || len(document.Content) != 1 || document.Content[0].Kind != yaml.MappingNode {
		return nil, false
	}
	for pair := range slices.Chunk(document.Content[0].Content, 2) {
		if pair[0].Value == field && pair[1].Kind == yaml.ScalarNode {
			values = append(values, pair[1].Value)
		}
	}
	return values, true
}
