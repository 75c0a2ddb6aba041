package durable

import (
	"bytes"
	"errors"
	"fmt"
	"os"
)

// sector is the most that a disk writes whole or not at all.
const sector = 512

// Overwrite puts a short text at path, padded with spaces to one sector. Once the
// file has been written, writing it again takes no new space, and so works on a
// full disk unless the file system copies on write. The name of a new file is
// durable only after [SyncDir].
func Overwrite(path string, text []byte) error { return overwrite(path, text, true) }

// OverwriteLazily is Overwrite with no sync, so a power cut may bring an earlier text back.
func OverwriteLazily(path string, text []byte) error { return overwrite(path, text, false) }

func overwrite(path string, text []byte, sync bool) error {
	if len(text) > sector {
		return fmt.Errorf("%s: %d bytes do not fit in a sector", path, len(text))
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	padded := bytes.Repeat([]byte{' '}, sector)
	copy(padded, text)
	if _, err = file.Write(padded); sync {
		err = errors.Join(err, file.Sync())
	}
	return errors.Join(err, file.Close())
}
