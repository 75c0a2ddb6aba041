package remote

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"time"
	"unicode/utf8"

	"golang.org/x/term"
)

// A terminal that edits lines itself drops all but 4,095 bytes of one, and leaves a paste's later lines to the user's shell,
// which would show and run them. So a secret is read in raw mode, and a line break ends it only if nothing follows.

const (
	// pasteGap is how long the rest of a paste may take to follow a line break, on a terminal that does not mark its pastes.
	pasteGap = time.Second

	// A terminal that is asked to puts marks around each paste.
	markPastes, leavePastes = "\x1b[?2004h", "\x1b[?2004l"
	pasteBegins, pasteEnds  = "\x1b[200~", "\x1b[201~"

	keyInterrupt, keyEnd, keyBackspace, keyEraseLine, keyDelete = 0x03, 0x04, 0x08, 0x15, 0x7f
)

// promptForSecret returns what is typed or pasted at a terminal, without the line break that ends it. A read may outlast it.
func promptForSecret(ctx context.Context, terminal *os.File, screen io.Writer, name string) (string, error) {
	before, err := term.MakeRaw(int(terminal.Fd()))
	if err != nil {
		return "", err
	}
	defer fmt.Fprintln(screen)
	defer func() { _ = term.Restore(int(terminal.Fd()), before) }()
	if isTerminal(screen) {
		fmt.Fprint(screen, markPastes)
		defer fmt.Fprint(screen, leavePastes)
	}
	fmt.Fprintf(screen, "%s: ", name)
	return readKeys(ctx, terminal)
}

// readKeys returns the value that the keys of a raw terminal make.
func readKeys(ctx context.Context, terminal io.Reader) (string, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	pieces := piecesOf(ctx, terminal)
	var typed typedSecret
	for {
		var quiet <-chan time.Time
		if typed.mayBeWhole() {
			quiet = time.After(pasteGap)
		}
		select {
		case <-ctx.Done():
			return "", ctx.Err()
		case <-quiet:
			return typed.whole()
		case keys, open := <-pieces:
			if !open {
				return "", errHungUp
			}
			for _, key := range keys {
				if key == keyInterrupt && !typed.pasting {
					return "", context.Canceled
				}
				typed.press(key)
			}
		}
	}
}

// piecesOf returns a channel with all that is read, which is closed once a read fails.
func piecesOf(ctx context.Context, reader io.Reader) <-chan []byte {
	pieces := make(chan []byte)
	go func() {
		defer close(pieces)
		for {
			piece := make([]byte, 4<<10)
			n, err := reader.Read(piece)
			if err != nil {
				return
			}
			select {
			case pieces <- piece[:n]:
			case <-ctx.Done():
				return
			}
		}
	}()
	return pieces
}

// typedSecret is a value as it is being typed.
type typedSecret struct {
	text    []byte
	lastKey byte
	pasting bool
	// overflowed says that some of it was not kept. The rest is still read, so that none reaches the shell.
	overflowed bool
}

func (t *typedSecret) press(key byte) {
	afterReturn := t.lastKey == '\r'
	t.lastKey = key
	switch {
	case key == '\n' && afterReturn:
	case key == '\r':
		t.add('\n')
	case t.pasting:
		t.add(key)
	case key == keyEnd:
	case key == keyEraseLine:
		t.text = t.text[:bytes.LastIndexByte(t.text, '\n')+1]
	case key == keyBackspace || key == keyDelete:
		_, size := utf8.DecodeLastRune(t.text)
		t.text = t.text[:len(t.text)-size]
	default:
		t.add(key)
	}
}

func (t *typedSecret) add(key byte) {
	t.text = append(t.text, key)
	if rest, marked := bytes.CutSuffix(t.text, []byte(pasteBegins)); marked {
		t.text = rest
		t.pasting = true
	}
	if rest, marked := bytes.CutSuffix(t.text, []byte(pasteEnds)); marked {
		t.text = rest
		t.pasting = false
	}
	if len(t.text) > mostSecretBytes {
		t.text = t.text[len(t.text)-len(pasteEnds):]
		t.overflowed = true
	}
}

// mayBeWhole reports whether the last key would end the value. A marked paste ends none, even with a line break at its end.
func (t *typedSecret) mayBeWhole() bool {
	return !t.pasting && (t.lastKey == '\r' || t.lastKey == '\n' || t.lastKey == keyEnd)
}

// whole drops the line breaks at the end, which are the user's Enter and the one that was copied with the value.
func (t *typedSecret) whole() (string, error) {
	if t.overflowed {
		return "", fmt.Errorf("the value has over %d bytes", mostSecretBytes)
	}
	return string(bytes.TrimRight(t.text, "\n")), nil
}
