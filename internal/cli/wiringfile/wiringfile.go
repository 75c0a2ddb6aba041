// Package wiringfile reads the YAML file in which an operator describes a site's nodes, named limits and store.
package wiringfile

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v4"

	"splay/internal/base/bounded"
	"splay/internal/base/site"
	"splay/internal/base/yamlfile"
	"splay/internal/cluster/state"
	"splay/internal/power/wiring"
)

// maxFileBytes has room for the largest wiring, written out field by field.
const maxFileBytes = 16 << 20

type document struct {
	Racks   *[]rack `yaml:"racks"`
	Limits  []limit `yaml:"limits"`
	Survive []names `yaml:"survive"`
	Store   *store  `yaml:"store"`
}

type rack struct {
	Limit    limit `yaml:",inline"`
	Nodes    list  `yaml:"nodes"`
	Feeder   text  `yaml:"feeder"`
	NodePeak text  `yaml:"node_peak"`
	NVLink   text  `yaml:"nvlink"`
	Leaf     text  `yaml:"leaf"`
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

// firstLine returns that of the first of some fields that is given, or 0.
func firstLine(fields ...text) int {
	for _, field := range fields {
		if field.line != 0 {
			return field.line
		}
	}
	return 0
}

// File is a checked wiring, and where its parts were written.
type File struct {
	*state.Wiring
	path string
	// lines has that of each rack, limit and loss, and of the store, in that order, or 0 for one that has no field.
	lines []int
}

// Open reads a file. Its errors give the file and the line.
func Open(path string) (*File, error) {
	data, err := bounded.ReadFile(path, maxFileBytes)
	if err != nil {
		return nil, err
	}
	file, err := parse(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	file.path = path
	return file, nil
}

// Read is Open, for the wiring alone.
func Read(path string) (*state.Wiring, error) {
	file, err := Open(path)
	if err != nil {
		return nil, err
	}
	return file.Wiring, nil
}

// Locate adds the file and the line to the controllers' refusal of the wiring, if that names a rack or a limit.
func (f *File) Locate(refusal error) error {
	var titles []string
	for _, rack := range f.Racks {
		titles = append(titles, fmt.Sprintf("rack %.64q", rack.Name))
	}
	for _, limit := range f.Limits {
		titles = append(titles, fmt.Sprintf("limit %.64q", limit.Name))
	}
	for i, title := range titles {
		if strings.Contains(refusal.Error(), title) {
			return fmt.Errorf("%s: %w", f.path, f.at(i, refusal))
		}
	}
	return refusal
}

// at says where the rack, limit or loss with an index is.
func (f *File) at(index int, err error) error {
	if f.lines[index] == 0 {
		return fmt.Errorf("entry number %d, counting the racks first: %w", index+1, err)
	}
	return fmt.Errorf("line %d: %w", f.lines[index], err)
}

func parse(data []byte) (*File, error) {
	var written document
	err := yamlfile.Decode(data, &written)
	if decoded := err == nil || errors.Is(err, yamlfile.ErrNoValue); decoded && written.Racks == nil {
		return nil, errors.New("it has no list of racks; to let any node enrol, write `racks: []`")
	}
	if err != nil {
		return nil, err
	}

	f := &File{Wiring: &state.Wiring{}}
	for _, r := range *written.Racks {
		f.lines = append(f.lines, firstLine(r.Limit.Name, r.Nodes.text, r.Feeder, r.NodePeak))
		parsed, err := r.parse()
		if err != nil {
			return nil, f.at(len(f.lines)-1, err)
		}
		f.Racks = append(f.Racks, parsed)
	}
	for _, l := range written.Limits {
		f.lines = append(f.lines, l.line())
		supply, err := l.supply()
		if err != nil {
			return nil, f.at(len(f.lines)-1, err)
		}
		f.Limits = append(f.Limits, wiring.Limit{Name: l.Name.value, Supply: supply})
	}
	for _, loss := range written.Survive {
		f.lines, f.Survive = append(f.lines, loss.line), append(f.Survive, loss.values)
	}
	if written.Store != nil {
		f.lines = append(f.lines, written.Store.line())
		f.Store, f.StoreLink, err = written.Store.parse()
		if err != nil {
			return nil, err
		}
	}
	if wrong := f.Check(); wrong != nil {
		return nil, f.at(wrong.Index, wrong)
	}
	return f, nil
}

func (r *rack) parse() (parsed state.Rack, err error) {
	parsed = state.Rack{Name: r.Limit.Name.value, Nodes: strings.Join(site.SplitNames(r.Nodes.value), ","), NVLink: r.NVLink.value, Leaf: r.Leaf.value}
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
	if parsed.NodePeak, err = r.NodePeak.watts("node_peak"); err != nil {
		return parsed, err
	}
	parsed.Supply, err = r.Limit.supply()
	return parsed, err
}
