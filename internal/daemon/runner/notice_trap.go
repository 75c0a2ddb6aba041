package runner

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// Bash with a trap on EXIT catches every fatal signal, so the kernel cannot say whether a script has a trap for USR1 or would
// die of it. Nor can it say which child is in the foreground. Bash itself can: it exports its variables for its loadable builtins.

// hasTrap reports whether a shell is a bash that has a trap for a signal. It is false if that cannot be read, as for a bash
// that is linked statically. The job then has SIGTERM and its grace period, where the signal might have killed it.
func hasTrap(pid int, signal unix.Signal) bool {
	const ignored = 1 // SIG_IGN. No trap is 0, and a trap is the address of its command.
	return exported[uint64](pid, "trap_list", int(signal)) > ignored
}

// onlyTidies reports whether a bash's trap for a signal is the same as its trap on EXIT, as after `trap tidy EXIT INT TERM`.
// Such a script has made no plan for a notice.
func onlyTidies(bash int, signal unix.Signal) bool {
	const exit = 0
	onExit := trapCommand(bash, exit)
	return len(onExit) > 0 && bytes.Equal(onExit, trapCommand(bash, signal))
}

// trapCommand returns the beginning of the command of a bash's trap, or nothing.
func trapCommand(bash int, signal unix.Signal) []byte {
	const longest = 4 << 10
	command, _, _ := bytes.Cut(readMemory(bash, exported[uint64](bash, "trap_list", int(signal)), longest), []byte{0})
	return command
}

// foregroundOf returns the children that a bash waits for before it runs a trap. It has started them since its last
// command in the background, whose id is $!. What a child does with SIGINT does not tell, since it may have set a handler.
func foregroundOf(bash int) []int {
	// A child can run before bash has noted its id.
	for end := time.Now().Add(shellPatience); inState(bash, "RD") && time.Now().Before(end); {
		time.Sleep(time.Millisecond)
	}
	background := exported[uint32](bash, "last_asynchronous_pid", 0)
	latest := exported[uint32](bash, "last_made_pid", 0)
	children := childrenOf(bash) // the oldest first
	for i, child := range slices.Backward(children) {
		later := uint32(innermostID(child)) - background // without a sign, since ids wrap around
		if later == 0 || later > latest-background {
			return children[i+1:]
		}
	}
	return children
}

// exported returns an element of a variable that a process's program exports, or 0 if that cannot be read.
func exported[Value uint32 | uint64](pid int, name string, index int) (value Value) {
	address, found := addressOf(pid, name)
	if !found {
		return 0
	}
	size := binary.Size(value)
	_, _ = binary.Decode(readMemory(pid, address+uint64(size*index), size), binary.NativeEndian, &value) // it may have just ended
	return value
}

// readMemory returns as much as can be read of some bytes of a process's memory.
func readMemory(pid int, address uint64, size int) []byte {
	memory, err := os.Open(fmt.Sprintf("/proc/%d/mem", pid))
	if err != nil {
		return nil
	}
	defer memory.Close()
	data := make([]byte, size)
	read, _ := memory.ReadAt(data, int64(address)) // the rest is not mapped
	return data[:read]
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
