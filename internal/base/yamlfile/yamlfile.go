// Package yamlfile reads the YAML and JSON files that people write for splay.
package yamlfile

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"unicode/utf8"

	"go.yaml.in/yaml/v4"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Decode fills into from one document. Its errors give the line and the field,
// and an unknown or empty field is one.
func Decode(data []byte, into any) error { return Options{}.Decode(data, into) }

// Decode is [Decode] with options.
func (o Options) Decode(data []byte, into any) error {
	// Text that is not valid is left as it is, for the library to refuse.
	if text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), data); err == nil && !bytes.ContainsRune(text, utf8.RuneError) {
		data = text
	}
	if len(bytes.TrimSpace(data)) == 0 {
		return errors.New("the file is empty")
	}
	if json.Valid(data) {
		data = jsonEscape.ReplaceAllFunc(data, joinSurrogates)
		data = lineBreak.ReplaceAllFunc(data, func(raw []byte) []byte { return fmt.Appendf(nil, `\u%04x`, bytes.Runes(raw)[0]) })
	} else if at := lineBreak.FindIndex(data); at != nil && utf8.Valid(data) {
		return fmt.Errorf(`line %d: YAML takes the character U+%04X for the end of a line; write it as \u%04[2]x, in double quotes`,
			1+bytes.Count(data[:at[0]], []byte("\n")), bytes.Runes(data[at[0]:at[1]])[0])
	}
	var document yaml.Node
	err := yaml.Load(data, &document)
	parsed := err == nil
	if parsed {
		if err := checkSize(&document); err != nil {
			return err
		}
		if err := checkMarks(&document); err != nil {
			return err
		}
		keepNullKeys(&document)
		readAsDecimal(&document, into)
		if o.Unquote {
			unquote(&document, into)
		}
		err = document.Load(into, yaml.WithKnownFields())
		if err == nil {
			return o.checkEmpty(&document)
		}
	}
	if many, ok := errors.AsType[*yaml.LoadErrors](err); ok && parsed {
		first := many.Errors[0]
		if field := fieldAt(&document, first.Mark); field != nil {
			return fmt.Errorf("line %d: %s: %s", first.Mark.Line, strings.Join(field, "."), explain(first.Message))
		}
		return fmt.Errorf("line %d: want fields, each as NAME: VALUE", first.Mark.Line)
	}
	if one, ok := errors.AsType[*yaml.LoadError](err); ok && one.Mark.Line > 0 {
		if bytes.Contains(data, []byte(":\u00a0")) {
			return fmt.Errorf("line %d: %s; a colon is followed by a no-break space, which must be a plain one", one.Mark.Line, explain(one.Message))
		}
		return fmt.Errorf("line %d: %s", one.Mark.Line, explain(one.Message))
	}
	return err
}

// lineBreak matches the characters that end a line in the library's YAML, and in neither JSON nor an editor.
var lineBreak = regexp.MustCompile(`[\x{85}\x{2028}\x{2029}]`)

// keepNullKeys makes text of keys such as NULL and ~, which the library would skip with their values.
func keepNullKeys(node *yaml.Node) {
	for i, child := range node.Content {
		if node.Kind == yaml.MappingNode && i%2 == 0 && child.ShortTag() == "!!null" {
			text := cmp.Or(child.Alias, child).Value
			node.Content[i] = &yaml.Node{Kind: yaml.ScalarNode, Tag: "!!str", Value: text, Line: child.Line, Column: child.Column}
		}
		keepNullKeys(child)
	}
}

// jsonEscape matches each escape in JSON, and a surrogate pair as one.
var jsonEscape = regexp.MustCompile(`(?i)\\ud[89ab]..\\ud[c-f]..|\\.`)

// joinSurrogates mends the one escape of JSON's that YAML lacks.
func joinSurrogates(escape []byte) []byte {
	var text string
	if len(escape) == 2 || json.Unmarshal([]byte(`"`+string(escape)+`"`), &text) != nil {
		return escape
	}
	return []byte(text)
}

// fieldAt returns the keys that lead to a place in the document.
func fieldAt(node *yaml.Node, at yaml.Mark) []string {
	if node.Kind == yaml.DocumentNode {
		return fieldAt(node.Content[0], at)
	}
	var path []string
	for i := 0; node.Kind == yaml.SequenceNode && i < len(node.Content) && !after(node.Content[i], at); i++ {
		if i+1 == len(node.Content) || after(node.Content[i+1], at) {
			path = fieldAt(node.Content[i], at)
		}
	}
	for i := 0; node.Kind == yaml.MappingNode && i+1 < len(node.Content); i += 2 {
		key, value := node.Content[i], node.Content[i+1]
		if after(key, at) {
			break
		}
		path = append([]string{key.Value}, fieldAt(value, at)...)
	}
	return path
}

func after(node *yaml.Node, at yaml.Mark) bool {
	return node.Line > at.Line || node.Line == at.Line && node.Column > at.Column
}

var mismatch = regexp.MustCompile("(?s)^cannot construct !!(\\w+) ?(`.*`)? into (.*)$")

// explain puts the library's message, which names Go's types, in the user's terms.
func explain(message string) string {
	if strings.Contains(message, "not found in type") {
		return "there is no such field"
	}
	if strings.Contains(message, "cannot start any token") {
		return "YAML does not allow a tab as indentation, nor `, @ or % to begin text that is not in quotes"
	}
	parts := mismatch.FindStringSubmatch(message)
	if parts == nil {
		return message
	}
	got, want := parts[2], "a value of another kind"
	if got == "" {
		got = map[string]string{"seq": "a list", "map": "a set of fields"}[parts[1]]
	}
	for _, kind := range [][2]string{
		{"[]", "a list"}, {"map[", "NAME: VALUE pairs"}, {"uint", "a whole number from 0"}, {"int", "a whole number"},
		{"float", "a number"}, {"bool", "true or false"}, {"string", "text"}, {"time.Duration", "a span with a unit, such as 50ms"},
		{"site.Watts", "a number of watts, with no unit"}, {"site.ControllerID", "a whole number from 1"}, {"site.FeederID", "a whole number from 0"},
	} {
		if strings.HasPrefix(parts[3], kind[0]) {
			want = kind[1]
		}
	}
	if _, err := strconv.ParseFloat(strings.Trim(got, "`"), 64); err == nil && parts[1] == "str" && strings.Contains(want, "number") {
		got = "text in quotes"
	}
	return fmt.Sprintf("want %s, not %s", want, got)
}
