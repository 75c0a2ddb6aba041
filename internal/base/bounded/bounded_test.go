package bounded

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAFileIsReadWholeOrRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	if _, err := ReadFile(path, Small); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a missing file: %v", err)
	}
	for _, size := range []int{0, 1, Small, Small + 1} {
		text := strings.Repeat("x", size)
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		fromFile, fileErr := ReadFile(path, Small)
		fromStream, streamErr := Read("input", strings.NewReader(text), Small)
		if size > Small {
			text = ""
		}
		if string(fromFile) != text || string(fromStream) != text || (fileErr != nil) != (size > Small) || (streamErr != nil) != (size > Small) {
			t.Errorf("of %d bytes: read %d (%v) and %d (%v)", size, len(fromFile), fileErr, len(fromStream), streamErr)
		}
	}
}

func TestAFileWithNoEndIsRefused(t *testing.T) {
	if _, err := ReadFile("/dev/zero", Small); err == nil || err.Error() != "/dev/zero: is over the limit of 1 MiB" {
		t.Errorf("got %v", err)
	}
}
