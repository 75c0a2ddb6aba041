package controllerd

import (
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"splay/internal/base/bounded"
	"splay/internal/base/durable"
	"splay/internal/base/mono"
	"splay/internal/cluster/state"
)

// A call that is answered without a majority leaves its event in a file of the data directory, as the command that
// will record it. The file goes once a majority has that. The state knows a repeat by the note's id.
const noteSuffix = ".note"

// keepNote stores a note, and has it recorded whenever there is a majority.
func (p *process) keepNote(note state.Note) error {
	path := filepath.Join(p.config.DataDir, fmt.Sprintf("%016x%s", note.ID, noteSuffix))
	err := durable.WriteFile(path, (&state.Command{Note: &note}).Encode(), 0o600)
	p.proposeNote(note, path)
	return err
}

// resumeNotes takes up those that an earlier run has left.
func (p *process) resumeNotes() {
	names, _ := fs.Glob(os.DirFS(p.config.DataDir), "*"+noteSuffix) // the pattern is sound
	for _, name := range names {
		path := filepath.Join(p.config.DataDir, name)
		var command *state.Command
		data, err := bounded.ReadFile(path, bounded.Small)
		if err == nil {
			command, err = state.DecodeCommand(data)
		}
		if err != nil || command.Note == nil {
			slog.Warn("an event that waited for a majority cannot be read", "file", path, "error", err)
			continue
		}
		p.proposeNote(*command.Note, path)
	}
}

func (p *process) proposeNote(note state.Note, path string) {
	p.control.inbox.Must(func(now mono.Time) {
		p.control.controller.Note(now, note, func() {
			go func() { _ = durable.Remove(path) }() // if it stays, the next run only repeats it
		})
	})
}
