package runner

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// Bash with a trap on EXIT catches every fatal signal, so the kernel cannot say whether a script has a trap for USR1 or would
// die of it. Bash itself can: it keeps each trap's command in the array trap_list, which it exports for its loadable builtins.

// hasTrap reports whether a shell is a bash that has a trap for a signal. It is false if that cannot be read, as for a bash
// that is linked statically. The job then has SIGTERM and its grace period, where the signal might have killed it.
func hasTrap(pid int, signal unix.Signal) bool {
	const wordBytes = 8
	const ignored = 1 // SIG_IGN. No trap is 0, and a trap is the address of its command.
	list, found := addressOf(pid, "trap_list")
	if !found {
		return false
	}
	memory, err := os.Open(fmt.Sprintf("/proc/%d/mem", pid))
	if err != nil {
		return false
	}
	defer memory.Close()
	var trap [wordBytes]byte
	_, err = memory.ReadAt(trap[:], int64(list)+wordBytes*int64(signal))
	return err == nil && binary.NativeEndian.Uint64(trap[:]) > ignored
}

// lacksTrapOnInterrupt reports whether a shell is known to have no trap on SIGINT. Only bash can be asked, so any other's
// script is read. A doubt counts as a trap, since SIGINT would end a step in Python.
func lacksTrapOnInterrupt(pid int) bool {
	if _, isBash := addressOf(pid, "trap_list"); isBash {
		return !hasTrap(pid, unix.SIGINT)
	}
	if _, script, inline := bytes.Cut(procFile(pid, "cmdline"), []byte("\x00-c\x00")); inline {
		return !bytes.Contains(script, []byte("trap"))
	}
	script, found := scriptFileOf(pid)
	mayTrap := bytes.Contains(script, []byte("trap")) && namesInterrupt.Match(script)
	return found && !mayTrap && !runsOtherText.Match(script)
}

var (
	// namesInterrupt matches SIGINT's name or number as a word. The 2 of a redirection is none.
	namesInterrupt = regexp.MustCompile(`(?i)\b(SIG)?INT\b|\b2([^>\w]|$)`)
	// runsOtherText matches the commands that run text which is not in the script, and which may set a trap.
	runsOtherText = regexp.MustCompile(`(?m)\b(eval|source)\s|(^|[;&|({)]|\b(then|else|do|if|command))\s*\.\s`)
)

// scriptFileOf returns the script that a shell runs from a file. The shell keeps that open, above the descriptors that a script can name.
func scriptFileOf(pid int) (script []byte, found bool) {
	const firstHidden = 10
	words := strings.Split(string(procFile(pid, "cmdline")), "\x00")
	name := slices.IndexFunc(words[1:], func(word string) bool { return !strings.HasPrefix(word, "-") })
	if name < 0 {
		return nil, false
	}
	for _, descriptor := range numbered(fmt.Sprintf("/proc/%d/fd", pid)) {
		if descriptor >= firstHidden && filepath.Base(openFile(pid, descriptor)) == filepath.Base(words[1+name]) {
			return readOpenFile(pid, descriptor)
		}
	}
	return nil, false
}

// readOpenFile returns all of a small, regular file that a process has open.
func readOpenFile(pid, descriptor int) (text []byte, found bool) {
	const longest = 1 << 20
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

// addressOf returns where a process has a symbol that its 64-bit program exports.
func addressOf(pid int, name string) (address uint64, found bool) {
	program, err := elf.Open(fmt.Sprintf("/proc/%d/exe", pid))
	if err != nil {
		return 0, false
	}
	defer program.Close()
	symbols, _ := program.DynamicSymbols() // a static program has none
	i := slices.IndexFunc(symbols, func(symbol elf.Symbol) bool { return symbol.Name == name })
	entry := entryOf(pid)
	if i < 0 || entry == 0 || program.Class != elf.ELFCLASS64 {
		return 0, false
	}
	loadedAt := entry - program.Entry
	return loadedAt + symbols[i].Value, true
}

// entryOf returns the address at which a 64-bit process began its program, or 0.
func entryOf(pid int) uint64 {
	const atEntry, pairBytes = 9, 16 // as in getauxval(3)
	for pair := range slices.Chunk(procFile(pid, "auxv"), pairBytes) {
		if len(pair) == pairBytes && binary.NativeEndian.Uint64(pair) == atEntry {
			return binary.NativeEndian.Uint64(pair[pairBytes/2:])
		}
	}
	return 0
}
