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

	"golang.org/x/sys/unix"

	"splay/internal/base/bounded"
	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// noteSuffix ends the name of a note. A writer renames its file to that once it is whole.
const noteSuffix = ".job"

// endedSuffix ends the name that a note is given when its job ends, so that an agent which was down hears of the job.
const endedSuffix = ".ended"

// End marks a note as that of a job which has ended.
func End(path string) error {
	if !strings.HasSuffix(path, noteSuffix) {
		return nil
	}
	return os.Rename(path, path+endedSuffix)
}

// Notes is a directory in which another scheduler leaves a file for each job that has accelerators
// on this node. A file outlasts the agent, and writing one needs nothing of splay's to be running.
// docs/reference/jobs.md gives the format.
type Notes struct {
	Dir string
	// Cards names the node's accelerators by UUID. One whose UUID is not known has an empty name.
	Cards []string

	refused map[string]error // the files that the last Read could not use
}

// note is one file's part of the work.
type note struct {
	Work
	path      string
	written   time.Time
	renamed   time.Time
	slurmConf string // where Slurm's commands find their configuration, if the note says
}

// Read returns the work that the notes describe. Notes of one gang are added up. If two gangs claim
// an accelerator the newer note has it, since the older is likely one whose epilog never ran.
func (n *Notes) Read() ([]Work, error) {
	notes, refused, err := n.list(noteSuffix)
	if err != nil {
		return nil, err
	}
	for path, err := range refused {
		if n.refused[path] == nil {
			slog.Warn("a note cannot be used, so its job is adopted without a name", "file", path, "error", err)
		}
	}
	n.refused = refused
	var work []Work
	for _, note := range notes {
		note.Began = note.written.UnixNano()
		work = add(work, note.Work)
	}
	return work, nil
}

// list returns the notes whose names have a suffix, the newest first, and why each of the other files cannot be used.
func (n *Notes) list(suffix string) (notes []note, refused map[string]error, _ error) {
	entries, err := os.ReadDir(n.Dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, nil, err
	}
	refused = map[string]error{}
	for _, entry := range entries {
		info, err := entry.Info()
		if err != nil || !info.Mode().IsRegular() || !strings.HasSuffix(entry.Name(), suffix) {
			continue
		}
		found := note{path: filepath.Join(n.Dir, entry.Name()), written: info.ModTime()}
		var stat unix.Stat_t
		if unix.Stat(found.path, &stat) == nil {
			found.renamed = time.Unix(stat.Ctim.Unix())
		}
		switch err := n.read(&found); {
		case err == nil:
			notes = append(notes, found)
		case !errors.Is(err, fs.ErrNotExist):
			refused[found.path] = err
		}
	}
	slices.SortStableFunc(notes, func(a, b note) int { return b.written.Compare(a.written) })
	return notes, refused, nil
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
		work[i].Began = min(work[i].Began, more.Began)
	default:
		work = slices.Insert(work, i, more)
	}
	return work
}

func (n *Notes) read(w *note) error {
	data, err := bounded.ReadFile(w.path, bounded.Small)
	if err != nil {
		return err
	}
	fields := map[string]string{}
	for line := range strings.Lines(string(data)) {
		name, value, _ := strings.Cut(line, "=")
		fields[strings.TrimSpace(name)] = strings.TrimSpace(value)
	}
	w.slurmConf = fields["slurm_conf"]
	w.Work = Work{Gang: fields["gang"], Name: Printable(fields["name"]), User: cmp.Or(Printable(fields["user"]), state.UnknownUser), Members: 1}
	w.Project = Printable(fields["project"])
	if w.Gang == "" || w.Gang != Printable(w.Gang) {
		return fmt.Errorf("gang: must be 1 to %d bytes of plain text", state.MaxNameBytes)
	}
	total, err := strconv.ParseUint(cmp.Or(fields["members"], "0"), 10, 31)
	if err != nil {
		return fmt.Errorf("members: %.32q is not a count", fields["members"])
	}
	priority, err := strconv.Atoi(cmp.Or(fields["priority"], "0"))
	if err != nil {
		return fmt.Errorf("priority: %.32q is not a whole number", fields["priority"])
	}
	w.Total, w.Priority = int(total), int32(min(max(priority, -state.MaxPriority), state.MaxPriority))
	w.Slots, err = n.slots(fields["gpus"])
	return err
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

// Printable makes a name one that the controllers take. They refuse a declaration as a whole, so
// one user's odd name would otherwise keep every new job of the node at its floor.
func Printable(name string) string {
	name = strings.Map(func(r rune) rune {
		if unicode.IsControl(r) {
			return ' '
		}
		return r
	}, name)
	return strings.TrimSpace(strings.ToValidUTF8(name[:min(len(name), state.MaxNameBytes)], ""))
}
