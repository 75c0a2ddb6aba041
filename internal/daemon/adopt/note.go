package adopt

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"splay/internal/base/bounded"
	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// noteSuffix ends the name of a note. A writer renames its file to that once it is whole.
const noteSuffix = ".job"

// Notes is a directory in which another scheduler leaves a file for each job that has accelerators
// on this node. A file outlasts the agent, and writing one needs nothing of splay's to be running.
// docs/reference/jobs.md gives the format.
type Notes struct {
	Dir string
	// Cards names the node's accelerators by UUID. One whose UUID is not known has an empty name.
	Cards []string

	refused map[string]bool // the files that the last Read could not use
}

// Read returns the work that the notes describe. Notes of one gang are added up. If two gangs claim
// an accelerator the newer note has it, since the older is likely one whose epilog never ran.
func (n *Notes) Read() ([]Work, error) {
	entries, err := os.ReadDir(n.Dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	type note struct {
		Work
		written time.Time
	}
	var notes []note
	refused := map[string]bool{}
	for _, entry := range entries {
		info, err := entry.Info()
		if err != nil || !info.Mode().IsRegular() || !strings.HasSuffix(entry.Name(), noteSuffix) {
			continue
		}
		path := filepath.Join(n.Dir, entry.Name())
		switch work, err := n.read(path); {
		case err == nil:
			notes = append(notes, note{work, info.ModTime()})
		case !errors.Is(err, fs.ErrNotExist):
			if refused[path] = true; !n.refused[path] {
				slog.Warn("a note cannot be used, so its job is adopted without a name", "file", path, "error", err)
			}
		}
	}
	n.refused = refused
	slices.SortStableFunc(notes, func(a, b note) int { return b.written.Compare(a.written) })
	var work []Work
	for _, note := range notes {
		work = add(work, note.Work)
	}
	return work, nil
}

// add gives more those of its accelerators that no work has, and joins it to its gang.
func add(work []Work, more Work) []Work {
	for _, w := range work {
		more.Slots &^= w.Slots
	}
	i, found := slices.BinarySearchFunc(work, more.Gang, func(w Work, gang string) int { return strings.Compare(w.Gang, gang) })
	switch {
	case more.Slots == 0:
	case found:
		work[i].Slots |= more.Slots
		work[i].Members += more.Members
	default:
		work = slices.Insert(work, i, more)
	}
	return work
}

func (n *Notes) read(path string) (Work, error) {
	data, err := bounded.ReadFile(path, bounded.Small)
	if err != nil {
		return Work{}, err
	}
	fields := map[string]string{}
	for line := range strings.Lines(string(data)) {
		name, value, _ := strings.Cut(line, "=")
		fields[strings.TrimSpace(name)] = strings.TrimSpace(value)
	}
	w := Work{Gang: fields["gang"], Name: printable(fields["name"]), User: cmp.Or(printable(fields["user"]), state.UnknownUser), Members: 1}
	if w.Gang == "" || w.Gang != printable(w.Gang) {
		return w, fmt.Errorf("gang: must be 1 to %d bytes of plain text", state.MaxNameBytes)
	}
	total, err := strconv.ParseUint(cmp.Or(fields["members"], "0"), 10, 31)
	if err != nil {
		return w, fmt.Errorf("members: %.32q is not a count", fields["members"])
	}
	priority, err := strconv.Atoi(cmp.Or(fields["priority"], "0"))
	if err != nil {
		return w, fmt.Errorf("priority: %.32q is not a whole number", fields["priority"])
	}
	w.Total, w.Priority = int(total), int32(min(max(priority, -state.MaxPriority), state.MaxPriority))
	w.Slots, err = n.slots(fields["gpus"])
	return w, err
}

func (n *Notes) slots(list string) (slots site.Slots, _ error) {
	for _, card := range strings.FieldsFunc(list, func(r rune) bool { return r == ',' || r == ' ' }) {
		i, err := strconv.Atoi(card)
		if err != nil {
			i = slices.Index(n.Cards, card)
		}
		if i < 0 || i >= len(n.Cards) {
			return 0, fmt.Errorf("gpus: this node has no accelerator %.64q", card)
		}
		slots |= 1 << i
	}
	return slots, nil
}

// printable makes a name one that the controllers take. They refuse a declaration as a whole, so
// one user's odd name would otherwise keep every new job of the node at its floor.
func printable(name string) string {
	name = strings.Map(func(r rune) rune {
		if unicode.IsControl(r) {
			return ' '
		}
		return r
	}, name)
	return strings.TrimSpace(strings.ToValidUTF8(name[:min(len(name), state.MaxNameBytes)], ""))
}
