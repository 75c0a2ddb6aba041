package image

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"

	ocispec "github.com/opencontainers/image-spec/specs-go/v1"
	"golang.org/x/sys/unix"
	"oras.land/oras-go/v2/registry/remote"
)

// Pull makes an image whole in the cache, and fetches only the layers that are not there. One pull goes on at a time.
//
// The caller must be root, in a mount namespace of its own and with a umask of 0.
func (c Cache) Pull(ctx context.Context, source Source, digest string) error {
	changing, err := c.lock(changingByte, unix.F_WRLCK, unix.F_OFD_SETLKW)
	if err != nil {
		return err
	}
	defer changing.Close()
	if _, whole := c.Find(source.Name, digest); whole { // another task has pulled it meanwhile
		return nil
	}
	if err := c.prepare(); err != nil {
		return err
	}
	from := source.repository()
	layers, config, err := describe(ctx, from, digest)
	if err != nil {
		return err
	}
	pulled := Image{Env: config.Env, Dir: config.WorkingDir}
	// What a layer changes depends on those below it, so its key does too.
	key, packed := source.Name.Place(), int64(0)
	for _, layer := range layers {
		if layer.Digest.Validate() != nil || layer.Size < 0 {
			return fmt.Errorf("%w: it names a layer of %d bytes with the digest %.80q", ErrDamaged, layer.Size, layer.Digest)
		}
		key = keyOf(key, layer.Digest.String()+" "+packingOf(layer.MediaType))
		pulled.Layers = append(pulled.Layers, key)
		packed += min(layer.Size, c.Bytes+1)
	}
	room, err := c.measure(pulled.Layers)
	if err != nil {
		return err
	}
	if packed > room.limit { // no other image need go to find that out
		return room.tooLarge()
	}
	for i, layer := range layers {
		if c.hasLayer(pulled.Layers[i]) {
			continue
		}
		if err := room.fitLayer(ctx, from, layer, pulled.Layers[:i], pulled.Layers[i]); err != nil {
			return fmt.Errorf("%w, in layer %d of %d", err, i+1, len(layers))
		}
	}
	return c.write(imageKey(source.Name, digest), pulled)
}

// prepare makes the cache's directories, and clears away what a pull that was killed has left.
func (c Cache) prepare() error {
	return errors.Join(
		os.RemoveAll(c.path(scratchDir)),
		os.MkdirAll(c.path(scratchDir), 0o700),
		os.MkdirAll(c.path(imagesDir), 0o700),
		os.MkdirAll(c.path(layersDir), 0o700),
	)
}

// fitLayer is addLayer, which it tries again with more room if the disk is full before the count says so. That happens under
// a quota, and when others write meanwhile. Each try fetches the layer anew, so each frees twice as many layers as the last.
func (r *room) fitLayer(ctx context.Context, from *remote.Repository, layer ocispec.Descriptor, below []string, key string) error {
	for layers := 1; ; layers *= 2 {
		before := r.taken
		err := r.addLayer(ctx, from, layer, below, key)
		if !isFull(err) {
			return err
		}
		r.used -= r.taken - before
		r.taken = before
		freedAny := false
		for range layers {
			freed, err := r.free()
			if err != nil {
				return err
			}
			freedAny = freedAny || freed
		}
		if !freedAny {
			return err
		}
		if err := r.measureDisk(); err != nil {
			return err
		}
	}
}

// addLayer unpacks a layer onto an overlay of those below it, and keeps what that has changed. So the kernel
// works out whiteouts, and a layer can write through a link, or make a hard link to a file, of a lower one.
func (r *room) addLayer(ctx context.Context, from *remote.Repository, layer ocispec.Descriptor, below []string, key string) error {
	staging, err := os.MkdirTemp(r.path(scratchDir), "")
	if err != nil {
		return err
	}
	defer os.RemoveAll(staging)
	root, err := r.Mount(below, staging)
	if err != nil {
		return err
	}
	before := r.taken
	err = r.fetchLayer(ctx, from, layer, root)
	if err := errors.Join(err, unix.Unmount(root, 0)); err != nil {
		return err
	}
	// A hard link to a file of a lower layer has copied that file, which the archive did not show.
	if err := r.take(max(roomOf(filepath.Join(staging, upperDir))-(r.taken-before), 0), 0); err != nil {
		return err
	}
	bytes, whole := r.taken-before, filepath.Join(staging, "layer")
	err = errors.Join(
		os.Mkdir(whole, 0o700),
		os.Rename(filepath.Join(staging, upperDir), filepath.Join(whole, filesDir)),
		os.WriteFile(filepath.Join(whole, bytesFile), strconv.AppendInt(nil, bytes, 10), 0o600),
		syncDisk(whole),
	)
	if err != nil {
		return err
	}
	r.layers[key] = bytes
	return errors.Join(os.RemoveAll(r.path(layersDir, key)), os.Rename(whole, r.path(layersDir, key)))
}

// syncDisk flushes the whole file system of a directory, which is far quicker than to flush each file of a layer.
func syncDisk(dir string) error {
	file, err := os.Open(dir)
	if err != nil {
		return err
	}
	defer file.Close()
	return unix.Syncfs(int(file.Fd()))
}
