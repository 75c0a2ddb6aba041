package image

import (
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"

	"splay/internal/base/bounded"
)

// mostReserve bounds the twentieth of its disk that the cache leaves free, for the tasks' records and logs.
const mostReserve = 16 << 30

// room counts what the cache holds during one pull, and removes what it must. Its owner has the lock at changingByte.
type room struct {
	Cache
	// limit is the cache's size, or less if the disk has too little left.
	limit, used int64
	// inodes is how many more files the disk can take, and still keep a twentieth for the tasks' records and logs.
	inodes int64
	// taken is what this pull has added.
	taken int64
	// layers has the size of each whole layer.
	layers map[string]int64
	// wanted are the layers of the image that is being pulled.
	wanted []string
}

func (c Cache) measure(wanted []string) (*room, error) {
	r := &room{Cache: c, layers: map[string]int64{}, wanted: wanted}
	entries, err := os.ReadDir(c.path(layersDir))
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		text, _ := bounded.ReadFile(c.path(layersDir, entry.Name(), bytesFile), bounded.Small) // a stray file counts for nothing
		bytes, _ := strconv.ParseInt(string(text), 10, 64)
		r.layers[entry.Name()] = bytes
		r.used += bytes
	}
	return r, r.measureDisk()
}

// measureDisk sets the limit and the inodes. No layer may be half written.
func (r *room) measureDisk() error {
	var disk unix.Statfs_t
	if err := unix.Statfs(r.Dir, &disk); err != nil {
		return err
	}
	reserve := min(int64(disk.Blocks)*disk.Bsize/20, mostReserve)
	r.limit = min(r.Bytes, r.used+int64(disk.Bavail)*disk.Bsize-reserve)
	r.inodes = math.MaxInt64 / 2
	if disk.Files != 0 { // some file systems set no limit
		r.inodes = int64(min(disk.Ffree, math.MaxInt64/2)) - int64(disk.Files/20)
	}
	return nil
}

// take counts some bytes and files that are about to be written.
func (r *room) take(bytes, files int64) error {
	if bytes > r.limit {
		return r.tooLarge()
	}
	for r.used+bytes > r.limit || files > max(r.inodes, 0) {
		freed, err := r.free()
		switch {
		case err != nil:
			return err
		case !freed && r.used+bytes > r.limit:
			return r.tooLarge()
		case !freed:
			return fmt.Errorf("%w: its disk has too few inodes, which it shares with the images that are in use", ErrTooLarge)
		}
	}
	r.used += bytes
	r.taken += bytes
	r.inodes -= files
	return nil
}

// free removes one layer, and as many of the oldest images as that takes. It reports false if all that is left is in use.
func (r *room) free() (freed bool, err error) {
	for {
		freed, err := r.dropUnusedLayer()
		if err != nil {
			return false, fmt.Errorf("%w: %w", ErrUnstored, err)
		}
		if freed || !r.forgetOldestImage() {
			return freed, nil
		}
	}
}

// namesIn returns how many names a directory holds, at any depth.
func namesIn(dir string) (names int64) {
	_ = filepath.WalkDir(dir, func(string, fs.DirEntry, error) error {
		names++
		return nil
	})
	return names
}

// roomOf returns the room that the files in a directory take. Each counts once, however many names it has.
func roomOf(dir string) (bytes int64) {
	const statBlockBytes = 512
	_ = filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() {
			stat := info.Sys().(*syscall.Stat_t)
			bytes += stat.Blocks * statBlockBytes / int64(stat.Nlink)
		}
		return nil
	})
	return bytes
}

func (r *room) tooLarge() error {
	return fmt.Errorf("%w: images.cache_gib and the disk allow %d MiB, which it shares with the images that are in use", ErrTooLarge, max(r.limit, 0)>>20)
}

// records returns the files of the cache's images, from the one that was used longest ago.
func (r *room) records() (files []fs.FileInfo) {
	entries, _ := os.ReadDir(r.path(imagesDir)) // Pull has just made it
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			files = append(files, info)
		}
	}
	slices.SortFunc(files, func(a, b fs.FileInfo) int { return a.ModTime().Compare(b.ModTime()) })
	return files
}

// forgetOldestImage removes the record of the image that was used longest ago, among those that nobody holds.
func (r *room) forgetOldestImage() (forgot bool) {
	for _, record := range r.records() {
		lock, err := r.lock(byteOf(record.Name()), unix.F_WRLCK, unix.F_OFD_SETLK)
		if err != nil {
			continue
		}
		err = os.Remove(r.path(imagesDir, record.Name()))
		lock.Close()
		if err == nil {
			return true
		}
	}
	return false
}

// dropUnusedLayer removes a layer that no image has, if there is one.
func (r *room) dropUnusedLayer() (dropped bool, err error) {
	inUse := slices.Clone(r.wanted)
	for _, record := range r.records() {
		listed, _ := r.read(record.Name()) // one that cannot be read is not found either
		inUse = append(inUse, listed.Layers...)
	}
	for key, bytes := range r.layers {
		if slices.Contains(inUse, key) {
			continue
		}
		// It first loses its name, so that no layer is ever found half removed.
		if err := os.Rename(r.path(layersDir, key), r.path(scratchDir, key)); err != nil {
			return false, err
		}
		delete(r.layers, key)
		r.used -= bytes
		r.inodes += namesIn(r.path(scratchDir, key))
		return true, os.RemoveAll(r.path(scratchDir, key))
	}
	return false, nil
}
