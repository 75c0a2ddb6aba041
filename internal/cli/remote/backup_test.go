package remote

import (
	"io"
	"testing"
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
