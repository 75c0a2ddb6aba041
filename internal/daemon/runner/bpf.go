package runner

import (
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

// instruction is the kernel's struct bpf_insn. The low half of registers is the destination, and the high half the source.
type instruction struct {
	code, registers uint8
	offset          int16
	value           int32
}

// loadProgram returns a descriptor of a BPF program of some kind.
func loadProgram(kind uint32, program []instruction) (int, error) {
	request := struct {
		kind, count uint32
		program     *instruction
		license     *byte // No program here calls a function of the kernel's that needs one.
	}{kind, uint32(len(program)), &program[0], new(byte)}
	return callBPF(unix.BPF_PROG_LOAD, &request)
}

// callBPF makes one request of the kernel, and returns the descriptor that it gives.
func callBPF[Request any](command uintptr, request *Request) (int, error) {
	for {
		descriptor, _, errno := unix.Syscall(unix.SYS_BPF, command, uintptr(unsafe.Pointer(request)), unsafe.Sizeof(*request))
		runtime.KeepAlive(request)
		switch errno {
		case 0:
			return int(descriptor), nil
		case unix.EAGAIN: // a signal interrupted the verifier
		default:
			return 0, errno
		}
	}
}
