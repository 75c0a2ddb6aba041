package smilog

import (
	"fmt"
	"slices"
)

// The tables of `nvidia-smi dmon` and `dcgmi dmon` are parted by spaces alone, so a value of two words, or of none,
// moves every later one under another heading. A row is therefore read only if it has one value for each heading.
//
//	#Entity   TMPTR   POWER
//	ID        C       W
//	GPU 0     56      646.346
//	GPU-I 7   N/A     646.346

// entityKinds are the first of the two words by which dcgmi names the subject of a row.
var entityKinds = []string{"GPU", "GPU-I", "GPU-CI", "vGPU", "Switch", "Link", "CPU", "Core", "CPU-Core", "ConnectX"}

// isUnits reports whether a line with no numbers is the second of a header.
func isUnits(cells []string) bool {
	return slices.Contains(cells, "Idx") || cells[0] == "ID" || cells[0] == "Id"
}

// withoutPadding drops the empty cell that the spaces at the end of a line leave.
func withoutPadding(cells []string) []string {
	for len(cells) > 1 && cells[len(cells)-1] == "" {
		cells = cells[:len(cells)-1]
	}
	return cells
}

// joinEntity makes one cell of dcgmi's "GPU 0". It reports whether the row is of a whole GPU: a MIG
// instance's would count its card's draw a second time.
func (l *layout) joinEntity(cells []string) (_ []string, whole bool) {
	if !l.entities || l.gpu+1 >= len(cells) || !slices.Contains(entityKinds, cells[l.gpu]) {
		return cells, true
	}
	whole = cells[l.gpu] == "GPU"
	return slices.Delete(cells, l.gpu, l.gpu+1), whole
}

// checkAligned refuses a row of a table parted by spaces whose values may be under the wrong headings.
func (l *layout) checkAligned(cells []string) error {
	if len(cells) == l.width {
		return nil
	}
	return fmt.Errorf("%d words under %d headings, so the power's column cannot be told; log no field that has a space in it or is empty, such as the card's name", len(cells), l.width)
}
