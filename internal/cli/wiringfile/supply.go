package wiringfile

import (
	"errors"
	"fmt"
	"slices"
	"strconv"

	"go.yaml.in/yaml/v4"

	"splay/internal/base/site"
	"splay/internal/base/units"
	"splay/internal/cluster/state"
	"splay/internal/power/wiring"
)

// limit is a named limit, and also the part of a rack that is one.
type limit struct {
	Name       text  `yaml:"name"`
	Hard       text  `yaml:"hard"`
	Other      text  `yaml:"other"`
	Surge      text  `yaml:"surge"`
	Overload   text  `yaml:"overload"`
	From       text  `yaml:"from"`
	Cords      cords `yaml:"cords"`
	Meter      text  `yaml:"meter"`
	OtherLeast text  `yaml:"other_least"`
}

// line returns where the limit is in the file, or 0 if it has no field.
func (l *limit) line() int {
	return firstLine(l.Name, l.Hard, l.Other, l.Surge, l.Overload, l.From)
}

func (l *limit) supply() (s wiring.Supply, err error) {
	s.From, s.Cords = l.From.value, l.Cords
	if s.Hard, err = l.Hard.watts("hard"); err != nil {
		return s, err
	}
	if l.Hard.line != 0 && s.Hard == 0 {
		return s, errors.New("hard: must be above 0; leave it out for a limit that only passes power on")
	}
	if s.Other, err = l.Other.watts("other"); err != nil {
		return s, err
	}
	if s.OtherLeast, err = l.OtherLeast.watts("other_least"); err != nil {
		return s, err
	}
	if l.Meter.line != 0 {
		s.Meter, err = units.ParseSpan(l.Meter.value)
	}
	if err != nil || l.Meter.line != 0 && s.Meter == 0 {
		return s, fmt.Errorf("meter: give the most that its readings are late or apart, such as 10s, and not %.40q", l.Meter.value)
	}
	if s.Surge, err = l.Surge.rating("surge"); err != nil {
		return s, err
	}
	s.Overload, err = l.Overload.rating("overload")
	return s, err
}

// watts reads a field that is 0 if it is left out.
func (t text) watts(field string) (site.Watts, error) {
	if t.line == 0 {
		return 0, nil
	}
	watts, err := parseWatts(t.value)
	if err != nil {
		return 0, fmt.Errorf("%s: %w", field, err)
	}
	return watts, nil
}

func parseWatts(value string) (site.Watts, error) {
	watts, err := units.ParseWatts(value)
	return site.Watts(min(watts, state.NoCap)), err
}

// rating reads a field that is none if it is left out.
func (t text) rating(field string) (site.Surge, error) {
	if t.line == 0 {
		return site.Surge{}, nil
	}
	surge, err := units.ParseSurge(t.value)
	if err != nil {
		return surge, fmt.Errorf("%s: %w", field, err)
	}
	return surge, nil
}

// cords are a list of names, or names with their weights.
type cords []wiring.Cord

func (c *cords) UnmarshalYAML(node *yaml.Node) error {
	if node.Kind != yaml.MappingNode {
		var listed names
		err := listed.UnmarshalYAML(node)
		for _, name := range listed.values {
			*c = append(*c, wiring.Cord{To: name})
		}
		return err
	}
	for pair := range slices.Chunk(node.Content, 2) {
		weight, err := strconv.ParseUint(pair[1].Value, 10, 32)
		if err != nil {
			return fmt.Errorf("the weight of %.64q is not a whole number from 0 to %d", pair[0].Value, wiring.MaxWeight)
		}
		*c = append(*c, wiring.Cord{To: pair[0].Value, Weight: uint32(weight)})
	}
	return nil
}

// names are one name or a list of them.
type names struct {
	values []string
	line   int
}

func (n *names) UnmarshalYAML(node *yaml.Node) error {
	items := node.Content
	if node.Kind != yaml.SequenceNode {
		items = []*yaml.Node{node}
	}
	for _, item := range items {
		if item.Alias != nil {
			item = item.Alias
		}
		if item.Kind != yaml.ScalarNode {
			return errors.New("want a name, or a list of names")
		}
		n.values = append(n.values, item.Value)
	}
	n.line = node.Line
	return nil
}
