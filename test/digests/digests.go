// Package digests lets a test's harness report what the product did, so that tools/digests can tell whether a change
// has altered it. It does nothing in an ordinary run of the tests.
package digests

import (
	"crypto/sha256"
	"fmt"
	"os"
	"sync"
)

// Variable names the environment variable that holds the path of the file of notes.
// Each line of that file has a hash, a space and a subject.
const Variable = "SPLAY_DIGEST_NOTES"

// notes is nil unless the variable is set.
var notes = sync.OnceValue(func() *os.File {
	path := os.Getenv(Variable)
	if path == "" {
		return nil
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		panic(err)
	}
	return file
})

// Wanted reports whether notes are being taken.
func Wanted() bool { return notes() != nil }

// Note adds some values to the digest of a subject, such as "commands". The order of the calls does not matter, so a test
// may run its cases in the order of a map, or side by side.
//
// A value that has a stored form, as a state and a command do, is hashed in that form. Any other is hashed as %v prints it,
// so it must hold no pointer. Neither form has the name of a Go field in it.
func Note(subject string, values ...any) {
	if !Wanted() {
		return
	}
	hash := sha256.New()
	for _, value := range values {
		if stored, ok := value.(interface{ Encode() []byte }); ok {
			hash.Write(stored.Encode())
		} else {
			fmt.Fprintln(hash, value)
		}
	}
	if _, err := fmt.Fprintf(notes(), "%x %s\n", hash.Sum(nil)[:8], subject); err != nil {
		panic(err)
	}
}

// NoteAtEnd is [Note] for a value as it is when a test has ended.
func NoteAtEnd(t interface{ Cleanup(func()) }, subject string, value func() any) {
	if Wanted() {
		t.Cleanup(func() { Note(subject, value()) })
	}
}
