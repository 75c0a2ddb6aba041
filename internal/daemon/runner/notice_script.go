package runner

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
	"mvdan.cc/sh/v3/syntax"
)

// Dash catches SIGINT with or without a trap, and exports nothing, so its script is parsed. The invariant: a doubt counts as
// a trap. SIGINT then stops at the shell, where it might have ended a step in Python, which always has a handler.

// lacksTrapOnInterrupt reports whether a shell is known to have no trap on SIGINT.
func lacksTrapOnInterrupt(pid int) bool {
	if _, isBash := addressOf(pid, "trap_list"); isBash {
		return !hasTrap(pid, unix.SIGINT)
	}
	if !slices.Contains([]string{"sh", "ash", "dash"}, programOf(pid)) { // the others have more ways to set a trap
		return false
	}
	script, found := scriptOf(pid)
	return found && !mayTrapInterrupt(script)
}

// mayTrapInterrupt reports whether any command of a script may set a trap on SIGINT, or run other text that does.
func mayTrapInterrupt(script []byte) bool {
	// The parser's default is bash's syntax, some of which dash runs too, and it takes only UTF-8.
	parsed, err := syntax.NewParser().Parse(bytes.NewReader(bytes.ToValidUTF8(script, []byte("?"))), "")
	if err != nil {
		return true
	}
	for node := range syntax.Preorder(parsed) {
		if call, isCall := node.(*syntax.CallExpr); isCall && callMayTrap(call.Args) {
			return true
		}
	}
	return false
}

func callMayTrap(words []*syntax.Word) bool {
	if len(words) < 2 {
		return false
	}
	switch plainText(words[0]) {
	case ".", "source", "eval", "alias":
		return true
	case "command", "-p":
		return callMayTrap(words[1:])
	case "trap":
		if plainText(words[1]) == "--" {
			words = words[1:]
		}
		return len(words) > 2 && plainText(words[1]) != "-" && slices.ContainsFunc(words[2:], mayNameInterrupt)
	}
	return false
}

func mayNameInterrupt(word *syntax.Word) bool {
	name := strings.TrimPrefix(strings.ToUpper(plainText(word)), "SIG")
	return name == "" || name == "INT" || strings.TrimLeft(name, "0") == "2"
}

// plainText returns a word without its quotes, or "" if any of it is expanded.
func plainText(word *syntax.Word) string {
	var text strings.Builder
	for _, part := range word.Parts {
		switch part := part.(type) {
		case *syntax.Lit:
			text.WriteString(strings.ReplaceAll(part.Value, `\`, ""))
		case *syntax.SglQuoted:
			text.WriteString(part.Value)
		case *syntax.DblQuoted:
			inner := plainText(&syntax.Word{Parts: part.Parts})
			if inner == "" {
				return ""
			}
			text.WriteString(inner)
		default:
			return ""
		}
	}
	return text.String()
}

// scriptOf returns the script that a shell runs. Only the words before its first operand are the shell's own options.
func scriptOf(pid int) (script []byte, found bool) {
	line := procFile(pid, "cmdline")
	if parent := parentOf(pid); len(line) > 0 && bytes.Equal(line, procFile(parent, "cmdline")) { // a subshell closes the script
		return scriptOf(parent)
	}
	words := strings.Split(strings.TrimSuffix(string(line), "\x00"), "\x00")[1:]
	var inline, readsInput bool
	for len(words) > 0 && strings.IndexAny(words[0], "-+") == 0 {
		inline = inline || strings.Contains(words[0], "c")
		readsInput = readsInput || strings.Contains(words[0], "s")
		names := strings.Count(words[0], "o") // as in -o errexit
		words = words[min(1+names, len(words)):]
	}
	switch {
	case len(words) == 0 || readsInput:
		return nil, false
	case inline:
		return []byte(words[0]), true
	}
	// The script is the first file that the shell opens for itself. It keeps those above the descriptors that a script can name.
	const firstHidden = 10
	for _, descriptor := range slices.Sorted(slices.Values(numbered(fmt.Sprintf("/proc/%d/fd", pid)))) {
		if descriptor >= firstHidden && closesOnExec(pid, descriptor) {
			return readOpenFile(pid, descriptor)
		}
	}
	return nil, false
}

// closesOnExec reports whether a descriptor would be closed by an exec, and so was not inherited through one.
func closesOnExec(pid, descriptor int) bool {
	var position, flags int64
	_, _ = fmt.Sscanf(string(procFile(pid, fmt.Sprint("fdinfo/", descriptor))), "pos: %d\nflags: %o", &position, &flags) // it may have been closed
	return flags&unix.O_CLOEXEC != 0
}

// readOpenFile returns all of a small, regular file that a process has open.
func readOpenFile(pid, descriptor int) (text []byte, found bool) {
	const longest = 256 << 10
	// To open a pipe or a device has effects. A handle has none, and cannot change after the check.
	handle, err := os.OpenFile(fmt.Sprintf("/proc/%d/fd/%d", pid, descriptor), unix.O_PATH, 0)
	if err != nil {
		return nil, false
	}
	defer handle.Close()
	info, err := handle.Stat()
	if err != nil || !info.Mode().IsRegular() || info.Size() > longest {
		return nil, false
	}
	file, err := os.Open(fmt.Sprint("/proc/self/fd/", handle.Fd()))
	if err != nil {
		return nil, false
	}
	defer file.Close()
	text, err = io.ReadAll(io.LimitReader(file, longest))
	return text, err == nil
}
