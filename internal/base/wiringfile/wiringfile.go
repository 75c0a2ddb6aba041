// Package wiringfile reads the YAML file in which an operator describes a site's wiring.
package wiringfile

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strconv"

	"go.yaml.in/yaml/v4"

	"splay/internal/base/site"
	"splay/internal/base/units"
	"splay/internal/base/wiring"
	"splay/internal/base/yamlfile"
)

type file struct {
	Hard   text     `yaml:"hard"`
	Surge  text     `yaml:"surge"`
	Limits *[]limit `yaml:"limits"`
}

type limit struct {
	Name   text    `yaml:"name"`
	Hard   text    `yaml:"hard"`
	Surge  text    `yaml:"surge"`
	Feeder text    `yaml:"feeder"`
	Nodes  texts   `yaml:"nodes"`
	Limits []limit `yaml:"limits"`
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

// texts is one value or a list of them.
type texts []text

func (t *texts) UnmarshalYAML(node *yaml.Node) error {
	if node.Kind == yaml.SequenceNode {
		return node.Load((*[]text)(t))
	}
	*t = make(texts, 1)
	return (*t)[0].UnmarshalYAML(node)
}

// bareRange matches a range of nodes that is inside YAML's own brackets without quotes.
var bareRange = regexp.MustCompile(`(?m)^[^#"'\n]*(?:[:-] *[\[{])[^#"'\n]*\w[\[{]\d`)

// Read returns the tree that a file describes, checked. Its errors give the line.
func Read(data []byte) (*wiring.Index, error) {
	if len(data) > wiring.MaxFileBytes {
		return nil, fmt.Errorf("the file is over the limit of %d MiB", wiring.MaxFileBytes>>20)
	}
	var f file
	if err := yamlfile.Decode(data, &f); err != nil {
		if bareRange.Match(data) {
			err = fmt.Errorf(`%w; within [ ] or { }, put a range of nodes in quotes, as in "gpu[01-04]"`, err)
		}
		return nil, err
	}
	if f.Limits == nil {
		return nil, errors.New("the file has no list of limits; to have none, write `limits: []`")
	}
	var (
		tree wiring.Tree
		err  error
	)
	if tree.Hard, tree.Surge, err = figures(f.Hard, f.Surge); err != nil {
		return nil, err
	}
	if err := add(&tree, *f.Limits, 1, 1); err != nil {
		return nil, err
	}
	return wiring.NewIndex(&tree)
}

func figures(hard, surge text) (watts site.Watts, rating site.Surge, err error) {
	if hard.line != 0 {
		w, err := units.ParseWatts(hard.value)
		if err == nil && !(w >= 1 && w < wiring.MostWatts) {
			err = fmt.Errorf("%.32s is not between 1 W and 10 TW", hard.value)
		}
		if err != nil {
			return 0, rating, fmt.Errorf("line %d: hard: %w", hard.line, err)
		}
		watts = site.Watts(w)
	}
	if surge.line != 0 {
		if rating, err = units.ParseSurge(surge.value); err == nil && hard.line == 0 && rating.Rated() {
			err = errors.New("a rating needs a hard limit beside it")
		}
		if err != nil {
			return 0, rating, fmt.Errorf("line %d: surge: %w", surge.line, err)
		}
	}
	return watts, rating, nil
}

// add appends the limits of one list, which comes after a line, and those beneath them.
func add(tree *wiring.Tree, limits []limit, depth, after int) (err error) {
	for _, l := range limits {
		next := wiring.Limit{Name: l.Name.value, Depth: depth, Line: cmp.Or(l.Name.line, l.Hard.line, l.Feeder.line, after)}
		switch after = next.Line; {
		case l.Name.line == 0:
			return fmt.Errorf("line %d: a limit here has no name", next.Line)
		case l.Hard.line == 0:
			return next.Errorf("it needs a hard limit, as in `hard: 120kW`")
		}
		if next.Hard, next.Surge, err = figures(l.Hard, l.Surge); err != nil {
			return err
		}
		if l.Feeder.line != 0 {
			id, err := strconv.ParseUint(l.Feeder.value, 10, 16)
			if err != nil {
				return fmt.Errorf("line %d: feeder: %.32q is not a whole number from 0 to %d", l.Feeder.line, l.Feeder.value, wiring.MaxFeeders-1)
			}
			next.Feeder = new(site.FeederID(id))
		}
		for _, nodes := range l.Nodes {
			next.Nodes = append(next.Nodes, nodes.value)
		}
		tree.Limits = append(tree.Limits, next)
		if err := add(tree, l.Limits, depth+1, after); err != nil {
			return err
		}
	}
	return nil
}
