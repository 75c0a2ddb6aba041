package client

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"splay/internal/base/auth"
	"splay/internal/base/bounded"
)

// notice is a locked file that holds the path of a running cluster's profile.
// The lock, which the kernel drops however the process ends, shows that it is live.
type notice struct{ *os.File }

func (n notice) Close() error { return errors.Join(os.Remove(n.Name()), n.File.Close()) }

// Announce offers the cluster of the profile at path as this user's default,
// until the returned value is closed or the process ends.
func Announce(path string) (io.Closer, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	dir, err := noticeDir()
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	name := filepath.Join(dir, fmt.Sprintf("%.8x", sha256.Sum256([]byte(path))))
	if err := auth.WriteSecret(name, []byte(path)); err != nil {
		return nil, err
	}
	file, err := os.Open(name)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return notice{file}, nil
}

// announced returns the profile of the running cluster whose directory is in the
// working directory, or else of the one announced last. It is empty if none runs.
func announced() (latest string) {
	dir, err := noticeDir()
	if err != nil {
		return ""
	}
	here, _ := os.Getwd()
	entries, _ := os.ReadDir(dir)
	var newest time.Time
	var newestIsHere bool
	for _, entry := range entries {
		path, at := readNotice(filepath.Join(dir, entry.Name()))
		isHere := filepath.Dir(filepath.Dir(path)) == here
		if path != "" && (isHere && !newestIsHere || isHere == newestIsHere && at.After(newest)) {
			latest, newest, newestIsHere = path, at, isHere
		}
	}
	return latest
}

// readNotice returns an empty path unless the notice is live.
func readNotice(name string) (path string, at time.Time) {
	file, err := os.Open(name)
	if err != nil {
		return "", at
	}
	defer func() { _ = file.Close() }()
	info, err := file.Stat()
	if err != nil || !errors.Is(syscall.Flock(int(file.Fd()), syscall.LOCK_SH|syscall.LOCK_NB), syscall.EWOULDBLOCK) {
		return "", at
	}
	text, _ := bounded.Read(name, file, bounded.Small)
	return string(text), info.ModTime()
}

func noticeDir() (string, error) {
	dir, err := os.UserCacheDir()
	return filepath.Join(dir, "splay", "running"), err
}
