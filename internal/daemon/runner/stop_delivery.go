package runner

import (
	"bytes"
	"fmt"

	"golang.org/x/sys/unix"
)

// The kernel keeps no record of the signals that a process has had. But it passes a tracepoint, signal_deliver, as a process takes
// one, and root may hang a BPF program on that even where ptrace is forbidden or a debugger is attached. Unlike tracing, that
// cannot drop a second SIGTERM. It tells the supervisor whether its own would be one.

// delivery records whether one process has taken SIGTERM. It lasts as long as the supervisor.
type delivery struct {
	flag int // a map of one word, which the program sets
}

// watchDelivery begins such a record. It is a variable so that tests can be a node on which it fails.
var watchDelivery = func(pid int) (*delivery, error) {
	var namespace unix.Stat_t
	if err := unix.Stat(fmt.Sprintf("/proc/%d/ns/pid", pid), &namespace); err != nil {
		return nil, err
	}
	flag, err := makeCell(unix.BPF_MAP_TYPE_ARRAY, countBytes)
	if err != nil {
		return nil, err
	}
	if err := attachTo("signal_deliver", deliveryProgram(&namespace, innermostID(pid), flag)); err != nil {
		unix.Close(flag)
		return nil, err
	}
	return &delivery{flag}, nil
}

// seen reports whether the process has taken SIGTERM since the record began.
func (d *delivery) seen() bool { return readCount(d.flag) != 0 }

// deliveryProgram returns a program that sets a map's word if the signal is SIGTERM, and the process that takes it has
// some id in some namespace of process ids. Register 1 points to the tracepoint's arguments, of which the signal is the first.
func deliveryProgram(namespace *unix.Stat_t, id, flag int) []instruction {
	const currentIDs, idsBytes, processField = 120, 8, 4 // bpf_get_ns_current_pid_tgid, and its struct bpf_pidns_info
	var p assembly
	p.add(unix.BPF_LDX|unix.BPF_MEM|unix.BPF_DW, secondRegister, firstRegister, 0, 0)
	p.exitUnless(unix.BPF_JEQ, secondRegister, int32(unix.SIGTERM))

	p.setWide(firstRegister, 0, namespace.Dev)
	p.setWide(secondRegister, 0, namespace.Ino)
	p.add(unix.BPF_ALU64|unix.BPF_MOV|unix.BPF_X, thirdRegister, frameRegister, 0, 0)
	p.add(unix.BPF_ALU64|unix.BPF_ADD|unix.BPF_K, thirdRegister, 0, 0, -idsBytes)
	p.set(fourthRegister, idsBytes)
	p.add(unix.BPF_JMP|unix.BPF_CALL, 0, 0, 0, currentIDs) // which gives ids of 0 in any other namespace
	p.add(unix.BPF_LDX|unix.BPF_MEM|unix.BPF_W, secondRegister, frameRegister, processField-idsBytes, 0)
	p.exitUnless(unix.BPF_JEQ, secondRegister, int32(id))

	p.setWide(firstRegister, unix.BPF_PSEUDO_MAP_VALUE, uint64(flag))
	p.add(unix.BPF_ST|unix.BPF_MEM|unix.BPF_W, firstRegister, 0, 0, 1)
	p.exit()
	return p
}

// innermostID returns a process's id in its own namespace, or 0 if it has gone.
func innermostID(pid int) int {
	_, rest, _ := bytes.Cut(procFile(pid, "status"), []byte("\nNSpid:"))
	line, _, _ := bytes.Cut(rest, []byte("\n"))
	ids := numbers(line)
	if len(ids) == 0 {
		return 0
	}
	return ids[len(ids)-1]
}
