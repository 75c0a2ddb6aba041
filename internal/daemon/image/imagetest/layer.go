package imagetest

import (
	"archive/tar"
	"compress/gzip"
	"errors"
	"io"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"testing"

	ocispec "github.com/opencontainers/image-spec/specs-go/v1"
)

// Entry is one item of a layer.
type Entry struct {
	tar.Header
	Content string
}

// File returns a plain file that anybody may read and run.
func File(name, content string) Entry {
	return Entry{tar.Header{Typeflag: tar.TypeReg, Name: name, Mode: 0o755, Size: int64(len(content))}, content}
}

// Symlink returns a symbolic link.
func Symlink(name, target string) Entry {
	return Entry{Header: tar.Header{Typeflag: tar.TypeSymlink, Name: name, Linkname: target}}
}

// HardLink returns a second name for a file.
func HardLink(name, target string) Entry {
	return Entry{Header: tar.Header{Typeflag: tar.TypeLink, Name: name, Linkname: target, Mode: 0o755}}
}

// Archive writes some entries as a tar archive.
func Archive(to io.Writer, entries ...Entry) (err error) {
	archive := tar.NewWriter(to)
	for _, entry := range entries {
		err = errors.Join(err, archive.WriteHeader(&entry.Header))
		_, failure := io.WriteString(archive, entry.Content)
		err = errors.Join(err, failure)
	}
	return errors.Join(err, archive.Close())
}

// Layer stores some entries as a layer that is compressed with gzip.
func (r *Registry) Layer(entries ...Entry) ocispec.Descriptor {
	return r.Store(ocispec.MediaTypeImageLayerGzip, func(w io.Writer) error {
		packer, _ := gzip.NewWriterLevel(w, gzip.BestSpeed) // which is a level
		return errors.Join(Archive(packer, entries...), packer.Close())
	})
}

// Programs stores a layer that has some of this machine's programs in /bin, with the libraries that they need.
func (r *Registry) Programs(names ...string) ocispec.Descriptor {
	var entries []Entry
	var libraries []string
	add := func(name, from string) {
		content, err := os.ReadFile(from)
		r.must(err)
		entries = append(entries, File(name, string(content)))
	}
	for _, name := range names {
		program, err := exec.LookPath(name)
		r.must(err)
		add("bin/"+name, program)
		needs, _ := exec.Command("ldd", program).Output() // it fails for a static program
		libraries = append(libraries, regexp.MustCompile(`/\S+`).FindAllString(string(needs), -1)...)
	}
	slices.Sort(libraries)
	for _, library := range slices.Compact(libraries) {
		add(library, library)
	}
	return r.Layer(entries...)
}

// NeedsRunc skips a test unless it can run an image, and returns the path of the runtime.
func NeedsRunc(t testing.TB) string {
	t.Helper()
	runc, err := exec.LookPath("runc")
	if err != nil || os.Geteuid() != 0 {
		t.Skip("it needs root and runc")
	}
	return runc
}
