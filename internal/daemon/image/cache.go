package image

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"splay/internal/base/bounded"
	"splay/internal/base/durable"
	"splay/internal/base/site"
)

// The names in a cache's directory, and in a layer's.
const (
	imagesDir  = "images"
	layersDir  = "layers"
	scratchDir = "scratch"
	locksFile  = "locks"
	filesDir   = "fs"
	bytesFile  = "bytes"
)

// Cache is a node's store of images. Only root may enter its directory.
type Cache struct {
	Dir string
	// Bytes is the most room that its layers may take.
	Bytes int64
}

// Image is an image that is whole in the cache.
type Image struct {
	// Layers are the keys of its layers, the lowest first.
	Layers []string `json:"layers"`
	// Env and Dir are the variables and the working directory that it asks for.
	Env []string `json:"env"`
	Dir string   `json:"dir"`
}

func (c Cache) path(names ...string) string {
	return filepath.Join(c.Dir, filepath.Join(names...))
}

// keyOf returns a name for a file that stands for some texts, none of which has a line break.
func keyOf(first, second string) string {
	return fmt.Sprintf("%x", sha256.Sum256([]byte(first+"\n"+second)))
}

func imageKey(name site.ImageName, digest string) string { return keyOf(name.Place(), digest) }

// Hold keeps an image in the cache, once it is there, until the file is closed by every process that has inherited it.
func (c Cache) Hold(name site.ImageName, digest string) (*os.File, error) {
	return c.lock(byteOf(imageKey(name, digest)), unix.F_RDLCK, unix.F_OFD_SETLKW)
}

// Find returns an image that the caller holds, if it is whole in the cache. It counts as a use.
func (c Cache) Find(name site.ImageName, digest string) (Image, bool) {
	key := imageKey(name, digest)
	found, err := c.read(key)
	if err != nil {
		return Image{}, false
	}
	for _, layer := range found.Layers {
		if !c.hasLayer(layer) { // an operator has cleared it out
			return Image{}, false
		}
	}
	now := time.Now()
	_ = os.Chtimes(c.path(imagesDir, key), now, now) // without it, the image only goes sooner
	return found, true
}

func (c Cache) read(key string) (Image, error) {
	var found Image
	data, err := bounded.ReadFile(c.path(imagesDir, key), 2*mostDocumentBytes)
	if err == nil {
		err = json.Unmarshal(data, &found)
	}
	return found, err
}

func (c Cache) write(key string, whole Image) error {
	data, err := json.Marshal(whole)
	if err != nil {
		return err
	}
	return durable.WriteFile(c.path(imagesDir, key), data, 0o600)
}

func (c Cache) hasLayer(key string) bool {
	_, err := os.Stat(c.path(layersDir, key, filesDir))
	return err == nil
}

// changingByte is the lock of the one process that may add to the cache or remove from it.
const changingByte = 0

// byteOf returns the lock of an image. Two images that share one are only kept for longer.
func byteOf(key string) int64 {
	number, _ := strconv.ParseInt(fmt.Sprintf("%.15s", key), 16, 64) // a stray file's is 0
	return number + 1
}

// lock opens the file of locks anew, and locks one byte. The lock belongs to that opening, and not to a process.
func (c Cache) lock(offset int64, kind int16, command int) (*os.File, error) {
	if err := os.MkdirAll(c.Dir, 0o700); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(c.path(locksFile), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	for {
		err := unix.FcntlFlock(file.Fd(), command, &unix.Flock_t{Type: kind, Start: offset, Len: 1})
		if err == nil {
			return file, nil
		}
		if !errors.Is(err, unix.EINTR) {
			file.Close()
			return nil, fmt.Errorf("lock %s: %w", file.Name(), err)
		}
	}
}
