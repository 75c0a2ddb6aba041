package remote

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	pb "splay/api/splayv1"
	"splay/client"
	"splay/internal/base/durable"
)

func backupCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "backup FILE", Short: "Save the replicated state and the history; - writes them to standard output", Args: cobra.ExactArgs(1)}
	stale := cmd.Flags().Bool("stale", false, "take the most that any controller has, if the cluster has lost its majority")
	noHistory := cmd.Flags().Bool("no-history", false, "leave out the history of the draw, which can take 2 GB")
	force := cmd.Flags().Bool("force", false, "replace FILE if it exists")
	return action(cmd, func(ctx context.Context, s *session) error {
		path := s.args[0]
		if path == "-" && s.terminal() {
			return wrong("a backup is not text; name a file, or redirect the output")
		}
		if path != "-" {
			if _, err := os.Stat(filepath.Dir(path)); err != nil {
				return InputError{err}
			}
			switch info, err := os.Lstat(path); {
			case err != nil:
			case !info.Mode().IsRegular(): // /dev/stdout would be replaced, not written to
				return wrong("%s: is not a plain file; - writes to standard output", path)
			case !*force:
				return wrong("%s: exists; --force replaces it", path)
			}
		}
		var size int
		save := func(out io.Writer) (err error) {
			size, err = s.backup(ctx, &pb.BackupRequest{Stale: *stale, NoHistory: *noHistory}, out)
			return err
		}
		if path == "-" {
			return spool(cmd.OutOrStdout(), save)
		}
		if err := s.saveBackup(ctx, path, save); err != nil {
			return err
		}
		s.note("saved %d bytes in %s", size, path)
		return nil
	})
}

// saveBackup writes a backup's file, and begins again if a controller stops part of the way, as when it restarts or meets a bad page.
// That controller then refuses at once, so the next try goes to another. The client itself does so only until the first piece.
func (s *session) saveBackup(ctx context.Context, path string, save func(io.Writer) error) error {
	const tries = 3
	for try := 1; ; try++ {
		err := durable.Write(path, 0o600, save)
		_, cutShort := errors.AsType[cutShortError](err)
		if !cutShort || !client.Temporary(err) || try == tries || ctx.Err() != nil {
			return err
		}
		s.note("splay: %v; beginning again", err)
	}
}

// cutShortError ends a backup that a controller had begun.
type cutShortError struct{ error }

func (e cutShortError) Unwrap() error { return e.error }

// backup writes a backup, and returns its size.
func (s *session) backup(ctx context.Context, q *pb.BackupRequest, out io.Writer) (size int, err error) {
	stream, err := s.Backup(ctx, q)
	if err != nil {
		return 0, err
	}
	defer stream.Close()
	for {
		piece, err := stream.Receive()
		switch {
		case errors.Is(err, io.EOF):
			return size, nil
		case err != nil && size > 0:
			return 0, cutShortError{err}
		case err != nil:
			return 0, err
		}
		if f := piece.GetFreshness(); f.GetStale() {
			s.note("splay: this backup%s may lack acknowledged changes%s: %s", when(f.GetController() != 0, " is controller %d's, and", f.GetController()),
				when(f.AgeS != nil, " of the last %s", seconds(f.GetAgeS())), f.GetReason())
		}
		if gap := piece.GetHistoryGap(); gap != "" {
			s.note("splay: this backup may lack some or all of the history: %s", gap)
		}
		if _, err := out.Write(piece.GetData()); err != nil {
			return 0, err
		}
		size += len(piece.GetData())
	}
}

// spoolPieces is more than the largest backup has.
const spoolPieces = 1 << 16

// pieces is a writer that does not wait for its reader.
type pieces chan []byte

func (p pieces) Write(data []byte) (int, error) {
	p <- bytes.Clone(data)
	return len(data), nil
}

// spool keeps in memory what out is not ready for, since a controller hangs up on a slow reader.
func spool(out io.Writer, save func(io.Writer) error) error {
	queue := make(pieces, spoolPieces)
	var saveErr error
	go func() {
		defer close(queue)
		saveErr = save(queue)
	}()
	for piece := range queue {
		if _, err := out.Write(piece); err != nil {
			return err
		}
	}
	return saveErr
}
