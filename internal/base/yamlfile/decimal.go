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
	numbers := scalars(document, func(node *yaml.Node) bool { return node.Style == 0 && padded.MatchString(node.Value) })
	for _, node := range numbers {
		node.Tag, node.Style = "!!str", yaml.DoubleQuotedStyle
	}
	for _, node := range refusedAsText(document, into, numbers) {
		node.Tag, node.Style, node.Value = "!!int", 0, Unpad(node.Value)
	}
}

// quotable matches a decimal number or the position of a switch.
var quotable = regexp.MustCompile(`^(-?\d+(\.\d+)?|true|false)$`)

// unquote takes the quotes off each number, true and false for which into does not take text.
func unquote(document *yaml.Node, into any) {
	quoted := scalars(document, func(node *yaml.Node) bool {
		return node.Style&(yaml.DoubleQuotedStyle|yaml.SingleQuotedStyle) != 0 && quotable.MatchString(node.Value)
	})
	for _, node := range refusedAsText(document, into, quoted) {
		node.Tag, node.Style, node.Value = "", 0, Unpad(node.Value)
	}
}

// scalars returns the scalars under a node that are wanted.
func scalars(node *yaml.Node, wanted func(*yaml.Node) bool) (found []*yaml.Node) {
	if node.Kind == yaml.ScalarNode && wanted(node) {
		return []*yaml.Node{node}
	}
	for _, child := range node.Content {
		found = append(found, scalars(child, wanted)...)
	}
	return found
}

// refusedAsText returns those of a document's texts that a scratch copy of into refuses.
func refusedAsText(document *yaml.Node, into any, texts []*yaml.Node) (refused []*yaml.Node) {
	if len(texts) == 0 {
		return nil
	}
	failures, ok := errors.AsType[*yaml.LoadErrors](document.Load(reflect.New(reflect.TypeOf(into).Elem()).Interface()))
	if !ok {
		return nil
	}
	failed := map[[2]int]bool{} // by line and column
	for _, failure := range failures.Errors {
		failed[[2]int{failure.Mark.Line, failure.Mark.Column}] = true
	}
	for _, node := range texts {
		if failed[[2]int{node.Line, node.Column}] {
			refused = append(refused, node)
		}
	}
	return refused
}
