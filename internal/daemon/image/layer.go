package image

import (
	"archive/tar"
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"strings"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"github.com/moby/go-archive"
	ocispec "github.com/opencontainers/image-spec/specs-go/v1"
	"golang.org/x/sys/unix"
	"oras.land/oras-go/v2/content"
	"oras.land/oras-go/v2/registry/remote"
)

// A layer is a stranger's archive, which root unpacks. It passes through three steps, the last beside the others:
//
//	registry -> digest and decompression -> sift: counts the room, drops what a job has no use for -> Docker's unpacker
//
// The unpacker works through an [os.Root], so no name and no link can lead it out of the overlay.

const (
	// blockBytes is the least room that a file or a directory is taken to need.
	blockBytes  = 4 << 10
	bufferBytes = 1 << 20
	// mostZstdWindow is the most that the zstd command decompresses unless it is told otherwise.
	mostZstdWindow = 128 << 20
)

// packingOf returns the end of a layer's media type: "tar", "gzip" or "zstd" for those of the OCI and of Docker.
func packingOf(mediaType string) string {
	return mediaType[strings.LastIndexAny(mediaType, ".+")+1:]
}

func (r *room) fetchLayer(ctx context.Context, from *remote.Repository, layer ocispec.Descriptor, root string) error {
	body, err := from.Blobs().Fetch(ctx, layer)
	if err != nil {
		return fmt.Errorf("%w: %w", registryFault(err), err)
	}
	defer body.Close()
	verified := content.NewVerifyReader(&transfer{body, layer.Size}, layer)
	packed := bufio.NewReaderSize(verified, bufferBytes)
	err = r.unpack(packed, layer.MediaType, root)
	if err == nil {
		_, err = io.Copy(io.Discard, packed) // an archive may be padded
	}
	if err == nil {
		err = verified.Verify()
	}
	_, named := errors.AsType[Fault](err)
	switch {
	case err == nil, named:
		return err
	case isFull(err):
		return fmt.Errorf("%w: %w", ErrTooLarge, err)
	case errors.Is(err, unix.EIO), errors.Is(err, unix.EROFS):
		return fmt.Errorf("%w: %w", ErrUnstored, err)
	}
	return fmt.Errorf("%w: %w", ErrDamaged, err)
}

// isFull reports whether a disk or a quota has refused a write.
func isFull(err error) bool { return errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) }

// transfer is an answer's body. Its errors are the network's, which a decompressor would pass off as damage.
type transfer struct {
	io.Reader
	// left is how many bytes are still to come. An answer that states no length seems whole when it is cut.
	left int64
}

func (t *transfer) Read(into []byte) (int, error) {
	n, err := t.Reader.Read(into)
	t.left -= int64(n)
	if errors.Is(err, io.EOF) && t.left > 0 {
		err = io.ErrUnexpectedEOF
	}
	if err != nil && !errors.Is(err, io.EOF) {
		err = fmt.Errorf("%w: %w", ErrUnreachable, err)
	}
	return n, err
}

func (r *room) unpack(packed io.Reader, mediaType, root string) error {
	plain, err := decompress(packed, mediaType)
	if err != nil {
		return err
	}
	defer plain.Close()
	sifted, sink := io.Pipe()
	unpacked := make(chan error)
	go func() {
		_, err := archive.UnpackLayer(root, bufio.NewReaderSize(sifted, bufferBytes), nil)
		sifted.CloseWithError(err) // which sift then returns
		unpacked <- err
	}()
	err = r.sift(tar.NewReader(plain), sink)
	sink.CloseWithError(err)
	if late := <-unpacked; err == nil {
		return late
	}
	return err
}

func decompress(packed io.Reader, mediaType string) (io.ReadCloser, error) {
	switch packingOf(mediaType) {
	case "tar":
		return io.NopCloser(packed), nil
	case "gzip":
		return gzip.NewReader(packed)
	case "zstd":
		decoder, err := zstd.NewReader(packed, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(mostZstdWindow))
		if err != nil {
			return nil, err
		}
		return decoder.IOReadCloser(), nil
	}
	return nil, fmt.Errorf("the media type %.100q is not that of a tar archive", mediaType)
}

// sift copies an archive's files, directories and links, and takes room for each before it is written. It drops devices,
// FIFOs, set-id bits and extended attributes, since an overlay takes some of those as orders.
func (r *room) sift(from *tar.Reader, sink io.Writer) error {
	buffered := bufio.NewWriterSize(sink, bufferBytes)
	to, seen, buffer := tar.NewWriter(buffered), directories{}, make([]byte, bufferBytes)
	dropped := droppedNames{}
	for {
		entry, err := from.Next()
		if errors.Is(err, io.EOF) {
			return errors.Join(to.Flush(), buffered.Flush())
		}
		if err != nil {
			return err
		}
		const permissionsAndSticky = 0o1777
		kept := tar.Header{
			Typeflag: entry.Typeflag, Name: entry.Name, Linkname: entry.Linkname,
			Mode: entry.Mode & permissionsAndSticky, Uid: entry.Uid, Gid: entry.Gid, ModTime: entry.ModTime,
		}
		if entry.Typeflag == tar.TypeReg || entry.Typeflag == tar.TypeGNUSparse {
			kept.Typeflag = tar.TypeReg
			kept.Size = entry.Size
		}
		if len(entry.Name) > unix.PathMax {
			return fmt.Errorf("the name %.64q has %d bytes", entry.Name, len(entry.Name))
		}
		if dropped.add(entry) {
			continue
		}
		implied := seen.add(entry)
		blocks := max((min(kept.Size, r.Bytes+1)+blockBytes-1)/blockBytes, 1) + implied
		if err := r.take(blocks*blockBytes, 1+implied); err != nil {
			return err
		}
		if err := to.WriteHeader(&kept); err != nil {
			return err
		}
		if _, err := io.CopyBuffer(to, from, buffer); err != nil {
			return err
		}
	}
}

// droppedNames are those of an archive's entries that are left out.
type droppedNames map[string]bool

// mostDropped bounds their memory, since they take no room in the cache. A hard link to one beyond that is damage.
const mostDropped = 4096

// add reports whether an entry is left out: all but a file, a directory or a link is, and so is a hard link to such a one.
func (d droppedNames) add(entry *tar.Header) (dropped bool) {
	switch entry.Typeflag {
	case tar.TypeReg, tar.TypeGNUSparse, tar.TypeDir, tar.TypeSymlink:
	case tar.TypeLink:
		dropped = d[path.Clean("/"+entry.Linkname)]
	default:
		dropped = true
	}
	name := path.Clean("/" + entry.Name)
	delete(d, name)
	if dropped && len(d) < mostDropped {
		d[name] = true
	}
	return dropped
}

// directories are those that an archive has listed or implied so far.
type directories map[string]bool

// add returns how many directories the unpacker may have to make for an entry, which the archive has not listed.
func (d directories) add(entry *tar.Header) (implied int64) {
	name := path.Clean("/" + entry.Name)
	if entry.Typeflag == tar.TypeDir {
		d[name] = true
	}
	for dir := path.Dir(name); dir != "/" && !d[dir]; dir = path.Dir(dir) {
		d[dir] = true
		implied++
	}
	return implied
}
