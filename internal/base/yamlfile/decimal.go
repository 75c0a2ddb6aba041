package yamlfile

import (
	"errors"
	"reflect"
	"regexp"

	"go.yaml.in/yaml/v4"
)

// padded matches a whole number with leading zeros: its sign, and its digits without them.
var padded = regexp.MustCompile(`^([-+]?)0[0_]*(\d[\d_]*)$`)

// Unpad returns a whole number without its leading zeros, and any other text as it is.
func Unpad(text string) string { return padded.ReplaceAllString(text, "$1$2") }

// readAsDecimal makes 02500 mean 2500, as in YAML 1.2, where the library would read octal.
// Where into takes text, the zeros stay. To learn which is which, each such number is
// offered as text to a scratch copy of into, and unpadded wherever that is refused.
func readAsDecimal(document *yaml.Node, into any) {
	numbers := map[[2]int]*yaml.Node{} // by line and column
	var find func(*yaml.Node)
	find = func(node *yaml.Node) {
		if node.Kind == yaml.ScalarNode && node.Style == 0 && padded.MatchString(node.Value) {
			node.Tag, node.Style = "!!str", yaml.DoubleQuotedStyle
			numbers[[2]int{node.Line, node.Column}] = node
		}
		for _, child := range node.Content {
			find(child)
		}
	}
	if find(document); len(numbers) == 0 {
		return
	}
	refused, ok := errors.AsType[*yaml.LoadErrors](document.Load(reflect.New(reflect.TypeOf(into).Elem()).Interface()))
	if !ok {
		return
	}
	for _, failure := range refused.Errors {
		if node := numbers[[2]int{failure.Mark.Line, failure.Mark.Column}]; node != nil {
			node.Tag, node.Style, node.Value = "!!int", 0, Unpad(node.Value)
		}
	}
}
