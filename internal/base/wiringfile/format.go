package wiringfile

import (
	"fmt"
	"strconv"
	"strings"

	"splay/internal/base/site"
	"splay/internal/base/wiring"
)

// Format returns a file that [Read] takes for the same tree.
func Format(tree *wiring.Tree) string {
	var file strings.Builder
	figures := func(indent string, hard site.Watts, surge site.Surge) {
		if hard != 0 {
			fmt.Fprintf(&file, "%shard: %d\n", indent, hard)
		}
		if surge.Rated() {
			fmt.Fprintf(&file, "%ssurge: %gx%v\n", indent, surge.Ratio, surge.Duration)
		}
	}
	if figures("", tree.Hard, tree.Surge); len(tree.Limits) == 0 {
		file.WriteString("limits: []\n")
	}
	depth := 0
	for _, limit := range tree.Limits {
		indent := strings.Repeat("  ", limit.Depth)
		if limit.Depth > depth {
			fmt.Fprintf(&file, "%slimits:\n", indent[2:])
		}
		depth = limit.Depth
		fmt.Fprintf(&file, "%s- name: %s\n", indent[2:], strconv.Quote(limit.Name))
		if figures(indent, limit.Hard, limit.Surge); limit.Feeder != nil {
			fmt.Fprintf(&file, "%sfeeder: %d\n", indent, *limit.Feeder)
		}
		if len(limit.Nodes) > 0 {
			fmt.Fprintf(&file, "%snodes: %s\n", indent, strconv.Quote(strings.Join(limit.Nodes, ",")))
		}
	}
	return file.String()
}
