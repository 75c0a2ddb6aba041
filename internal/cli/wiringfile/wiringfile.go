// Package wiringfile reads the YAML file in which an operator lists a site's nodes.
package wiringfile

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v4"

	"splay/internal/base/bounded"
	"splay/internal/base/site"
	"splay/internal/base/units"
	"splay/internal/base/yamlfile"
	"splay/internal/cluster/state"
)

type file struct {
	Racks *[]rack `yaml:"racks"`
}

type rack struct {
	Name     text `yaml:"name"`
	Nodes    list `yaml:"nodes"`
	Feeder   text `yaml:"feeder"`
	NodePeak text `yaml:"node_peak"`
	NVLink   text `yaml:"nvlink"`
	Leaf     text `yaml:"leaf"`
}

// text is a value as it is written, and its line, which is 0 if it is left out.
type text struct {
	value string
	line  int
}

func (t *text) UnmarshalYAML(node *yaml.Node) error {
	if node.Kind != yaml.ScalarNode {
		return errors.New("want one value, not a list or a set of fields")
	}
	*t = text{node.Value, node.Line}
	return nil
}

// list is one value or several, parted by commas.
type list struct{ text }

func (l *list) UnmarshalYAML(node *yaml.Node) error {
	if node.Kind != yaml.SequenceNode {
		return l.text.UnmarshalYAML(node)
	}
	var items []string
	err := node.Load(&items)
	l.text = text{strings.Join(items, ","), node.Line}
	return err
}

// Read returns the wiring in a file, checked. Its errors give the file and the line.
func Read(path string) (*state.Wiring, error) {
	data, err := bounded.ReadFile(path, bounded.Small)
	if err != nil {
		return nil, err
	}
	wiring, err := parse(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return wiring, nil
}

func parse(data []byte) (*state.Wiring, error) {
	var f file
	if err := yamlfile.Decode(data, &f); err != nil {
		return nil, err
	}
	if f.Racks == nil {
		return nil, errors.New("it has no list of racks; to let any node enrol, write `racks: []`")
	}
	wiring := &state.Wiring{}
	for i, written := range *f.Racks {
		parsed, err := written.parse()
		if err != nil {
			return nil, fmt.Errorf("%s: %w", written.place(i), err)
		}
		wiring.Racks = append(wiring.Racks, parsed)
	}
	if wrong := wiring.Check(); wrong != nil {
		return nil, fmt.Errorf("%s: %w", (*f.Racks)[wrong.Rack].place(wrong.Rack), wrong)
	}
	return wiring, nil
}

// place says where the rack with an index is in the file.
func (r *rack) place(index int) string {
	for _, field := range []text{r.Name, r.Nodes.text, r.Feeder, r.NodePeak} {
		if field.line != 0 {
			return fmt.Sprint("line ", field.line)
		}
	}
	return fmt.Sprint("rack number ", index+1)
}

func (r *rack) parse() (state.Rack, error) {
	parsed := state.Rack{Name: r.Name.value, Nodes: strings.Join(site.SplitNames(r.Nodes.value), ","), NVLink: r.NVLink.value, Leaf: r.Leaf.value}
	if r.Feeder.line != 0 {
		feeder, err := strconv.ParseUint(r.Feeder.value, 10, 16)
		if err != nil {
			return parsed, fmt.Errorf("feeder: %.40q is not a number under %d", r.Feeder.value, state.MaxFeeders)
		}
		parsed.Feeder = site.FeederID(feeder)
	}
	if r.NodePeak.line == 0 {
		return parsed, errors.New("node_peak: is missing; give the most that one of the rack's nodes can draw, such as 10.2kW")
	}
	peak, err := units.ParseWatts(r.NodePeak.value)
	if err != nil {
		return parsed, fmt.Errorf("node_peak: %w", err)
	}
	parsed.NodePeak = site.Watts(min(math.Round(peak), state.NoCap))
	return parsed, nil
}
