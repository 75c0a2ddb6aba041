package remote

import (
	"bytes"
	"io"
	"testing"
)

func TestABackupIsTakenWholeBeforeItsReaderIsWaitedFor(t *testing.T) {
	var out bytes.Buffer
	err := spool(&out, func(w io.Writer) error {
		_, err := io.WriteString(w, "a backup")
		if out.Len() > 0 {
			t.Error("the reader could hold up the controller")
		}
		return err
	})
	if err != nil || out.String() != "a backup" {
		t.Errorf("got %q and %v", &out, err)
	}
}
