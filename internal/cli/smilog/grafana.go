package smilog

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// Grafana saves a panel whose series are joined by time with a column for each, headed by its legend. Values have
// the panel's unit unless "Formatted data" is off, and the last row has no end of line:
//
//	"Time","n1 - GPU 0","n1 - GPU 1","n2 - GPU 0"
//	2025-03-15 00:00:00,650 W,1.02 kW,
//
// A panel with no legend of its own gives all the labels: DCGM_FI_DEV_POWER_USAGE{Hostname="n1", gpu="0"}.

var (
	labelled    = regexp.MustCompile(`^([\w:]*) ?\{(.+)\}$`)
	label       = regexp.MustCompile(`(\w+)="((?:[^"\\]|\\.)*)"`)
	gpuInLegend = regexp.MustCompile(`(?i)^(.*)\bgpu[ :_]?(\d+)\b(.*)$`)
	// A host may be called gpu01 or gpu_01, but has no space or colon.
	surelyGPU = regexp.MustCompile(`(?i)^(.*)\bgpu[ :](\d+)\b(.*)$`)
)

// fromLegends returns the layout of a header of Grafana's, or nil if cells are not one.
func fromLegends(cells, chosen []string) (*layout, error) {
	at := slices.IndexFunc(cells, func(cell string) bool { return strings.EqualFold(cell, "time") })
	if at < 0 {
		return nil, nil //nolint:nilnil // it is neither a layout nor an error
	}
	l, err := fromLabels(cells, chosen)
	if l == nil && err == nil && len(chosen) == 0 {
		l, err = fromNames(cells)
	}
	if l == nil {
		return nil, err
	}
	l.time = at
	return l.sized(cells), nil
}

// fromLabels reads legends that give their series' labels. It returns nothing if there are none.
func fromLabels(cells, chosen []string) (*layout, error) {
	all, other := make([]labels, len(cells)), ""
	var metrics []string
	for i, cell := range cells {
		parts := labelled.FindStringSubmatch(cell)
		if parts == nil {
			continue
		}
		all[i] = labels{"__name__": parts[1]}
		for _, pair := range label.FindAllStringSubmatch(parts[2], -1) {
			all[i][strings.ToLower(pair[1])] = pair[2]
		}
		if all[i].isPower(chosen) {
			metrics = append(metrics, all[i].metric())
		} else {
			other = cell
		}
	}
	if metrics == nil && other != "" {
		return nil, notPower(other)
	} else if metrics == nil {
		return nil, nil //nolint:nilnil // it is neither a layout nor an error
	}
	best, names := bestMetric(metrics), newCardNames()
	l := seriesLayout(best)
	for i, series := range all {
		if series == nil || series.metric() != best {
			continue
		}
		card, err := names.of(series)
		if err != nil {
			return nil, err
		}
		card.cell = i
		l.powers = append(l.powers, card)
	}
	return l, nil
}

// fromNames reads legends such as "n1 - GPU 0" or "GPU 0". It returns nil if the words
// beside the GPU's number may name a quantity, as in "GPU 0 temp", and not a host.
func fromNames(cells []string) (*layout, error) {
	l, seen := seriesLayout(""), map[string]int{}
	for i, cell := range cells {
		h := headingOf(cell)
		if h.isPower() || h.isPlace() || h == "date" || slices.Contains(hostNames, h) {
			return nil, nil //nolint:nilnil // it is neither a layout nor an error
		}
		if !gpuInLegend.MatchString(cell) {
			continue
		}
		node, index, err := splitLegend(cell)
		if err != nil {
			return nil, err
		}
		if node != "" && !strings.ContainsAny(node, "0123456789") && !strings.Contains(cell, " - ") {
			return nil, nil //nolint:nilnil // likewise
		}
		legend := cardName(node, index)
		seen[legend]++
		if seen[legend] > 1 {
			node = strings.TrimSpace(fmt.Sprint(node, " node ", seen[legend]))
			l.note = "the legends repeat, so the second of each was taken to be a second node's, and so on; put the host in the legend"
		}
		l.powers = append(l.powers, power{cell: i, heading: strings.Clone(cell), gpu: cardName(node, index), node: node})
	}
	if !slices.ContainsFunc(l.powers, func(p power) bool { return p.node != "" }) {
		return nil, nil //nolint:nilnil // one node's columns are read as any script's are
	}
	return l, nil
}

// splitLegend returns the host and the GPU's number in a legend that gpuInLegend matches. The host's own name may be such a match.
func splitLegend(cell string) (node, index string, err error) {
	rest := func(parts []string) string { return strings.Trim(parts[1]+parts[3], " -:/,()[]") }
	if parts := surelyGPU.FindStringSubmatch(cell); parts != nil {
		return rest(parts), parts[2], nil
	}
	parts := gpuInLegend.FindStringSubmatch(cell)
	node = rest(parts)
	other := gpuInLegend.FindStringSubmatch(node)
	hostFirst := other != nil && len(other[2]) > 1 && len(parts[2]) == 1 // as in gpu01 - GPU0
	if other != nil && !hostFirst || node != "" && strings.Trim(node, "0123456789") == "" {
		return "", "", fmt.Errorf("the legend %.40q does not tell the host from the GPU; set it to {{Hostname}} - GPU {{gpu}}", cell)
	}
	return node, parts[2], nil
}

// endsInUnit reports whether a row with a column for each GPU shows that it is whole, though it has no end of line.
func (r *reader) endsInUnit(cells []string) bool {
	return len(r.layout.powers) > 1 && len(cells) == r.layout.width && strings.HasSuffix(cells[len(cells)-1], "W")
}
