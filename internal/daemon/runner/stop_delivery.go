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
	const wordBytes = 4
	shape := struct{ kind, keyBytes, valueBytes, entries uint32 }{unix.BPF_MAP_TYPE_ARRAY, wordBytes, wordBytes, 1}
	flag, err := callBPF(unix.BPF_MAP_CREATE, &shape)
	if err != nil {
		return nil, fmt.Errorf("make a map: %w", err)
	}
	if err := attachToDeliveries(deliveryProgram(&namespace, innermostID(pid), flag)); err != nil {
		unix.Close(flag)
		return nil, err
	}
	return &delivery{flag}, nil
}

// attachToDeliveries has the kernel run a program at each delivery of a signal, until this process ends.
func attachToDeliveries(instructions []instruction) error {
	program, err := loadProgram(unix.BPF_PROG_TYPE_RAW_TRACEPOINT, instructions)
	if err != nil {
		return fmt.Errorf("load a program: %w", err)
	}
	defer unix.Close(program)
	request := struct {
		name       *byte
		program, _ uint32
	}{name: &[]byte("signal_deliver\x00")[0], program: uint32(program)}
	if _, err := callBPF(unix.BPF_RAW_TRACEPOINT_OPEN, &request); err != nil {
		return fmt.Errorf("attach to signal_deliver: %w", err)
	}
	return nil
}

// seen reports whether the process has taken SIGTERM since the record began.
func (d *delivery) seen() bool {
	request := struct {
		table, _   uint32
		key, value *uint32
	}{table: uint32(d.flag), key: new(uint32), value: new(uint32)}
	_, err := callBPF(unix.BPF_MAP_LOOKUP_ELEM, &request)
	return err == nil && *request.value != 0
}

// deliveryProgram returns a program that sets a map's word if the signal is SIGTERM, and the process that takes it has
// some id in some namespace of process ids. Register 1 points to the tracepoint's arguments, of which the signal is the first.
func deliveryProgram(namespace *unix.Stat_t, id, flag int) []instruction {
	const answer, first, second, third, fourth, frame = 0, 1, 2, 3, 4, 10
	const currentIDs, idsBytes, processField = 120, 8, 4 // bpf_get_ns_current_pid_tgid, and its struct bpf_pidns_info
	var program []instruction
	add := func(code, target, source uint8, offset int16, value int32) {
		program = append(program, instruction{code, source<<4 | target, offset, value})
	}
	set := func(register uint8, value int32) { add(unix.BPF_ALU64|unix.BPF_MOV|unix.BPF_K, register, 0, 0, value) }
	setWide := func(register, meaning uint8, value uint64) {
		add(unix.BPF_LD|unix.BPF_DW|unix.BPF_IMM, register, meaning, 0, int32(value))
		add(0, 0, 0, 0, int32(value>>32))
	}
	exit := func() {
		set(answer, 0)
		add(unix.BPF_JMP|unix.BPF_EXIT, 0, 0, 0, 0)
	}
	exitUnless := func(register uint8, value int32) {
		add(unix.BPF_JMP32|unix.BPF_JEQ|unix.BPF_K, register, 0, 2, value)
		exit()
	}

	add(unix.BPF_LDX|unix.BPF_MEM|unix.BPF_DW, second, first, 0, 0)
	exitUnless(second, int32(unix.SIGTERM))

	setWide(first, 0, namespace.Dev)
	setWide(second, 0, namespace.Ino)
	add(unix.BPF_ALU64|unix.BPF_MOV|unix.BPF_X, third, frame, 0, 0)
	add(unix.BPF_ALU64|unix.BPF_ADD|unix.BPF_K, third, 0, 0, -idsBytes)
	set(fourth, idsBytes)
	add(unix.BPF_JMP|unix.BPF_CALL, 0, 0, 0, currentIDs) // which gives ids of 0 in any other namespace
	add(unix.BPF_LDX|unix.BPF_MEM|unix.BPF_W, second, frame, processField-idsBytes, 0)
	exitUnless(second, int32(id))

	setWide(first, unix.BPF_PSEUDO_MAP_VALUE, uint64(flag))
	add(unix.BPF_ST|unix.BPF_MEM|unix.BPF_W, first, 0, 0, 1)
	exit()
	return program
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
