package remote

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"testing"

	"connectrpc.com/connect/v2"
	"github.com/spf13/cobra"

	pb "splay/api/splayv1"
	"splay/client"
)

func TestABackupIsTakenWholeWhileItsReaderPauses(t *testing.T) {
	reader, writer := io.Pipe()
	taken := make(chan struct{})
	go func() {
		writer.CloseWithError(spool(writer, func(w io.Writer) error {
			defer close(taken)
			_, _ = io.WriteString(w, "a ")
			_, err := io.WriteString(w, "backup")
			return err
		}))
	}()
	<-taken
	if got, err := io.ReadAll(reader); err != nil || string(got) != "a backup" {
		t.Errorf("got %q and %v", got, err)
	}
}

// restarting is a cluster whose first backup stops after one piece.
type restarting struct{ backups int }

func (r *restarting) NewClientStream(context.Context, connect.Spec) (connect.ClientStream, error) {
	r.backups++
	if r.backups == 1 {
		return &piecesThen{data: []string{"half "}, end: &client.Error{Code: connect.CodeUnavailable}}, nil
	}
	return &piecesThen{data: []string{"a ", "backup"}, end: io.EOF}, nil
}

type piecesThen struct {
	data []string
	end  error
}

func (*piecesThen) SendHeaders() error { return nil }
func (*piecesThen) Send(any) error     { return nil }
func (*piecesThen) CloseSend() error   { return nil }
func (*piecesThen) Close() error       { return nil }

func (p *piecesThen) Receive(response any) error {
	if len(p.data) == 0 {
		return p.end
	}
	response.(*pb.BackupResponse).Data = []byte(p.data[0])
	p.data = p.data[1:]
	return nil
}

func TestABackupThatIsCutShortBeginsAgain(t *testing.T) {
	s := &session{Client: &client.Client{SplayClient: pb.NewSplayClient(connect.NewClient(new(restarting)))}, cmd: &cobra.Command{}}
	s.cmd.SetErr(io.Discard)
	path := filepath.Join(t.TempDir(), "saved")
	err := s.saveBackup(t.Context(), path, func(out io.Writer) error {
		_, err := s.backup(t.Context(), &pb.BackupRequest{}, out)
		return err
	})
	if saved, _ := os.ReadFile(path); err != nil || string(saved) != "a backup" {
		t.Errorf("the file has %q, and the error is %v", saved, err)
	}
}
