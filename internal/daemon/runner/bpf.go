package runner

import (
	"fmt"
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

// A program's answer is in register 0, a call's arguments are in those from 1 on, and a call keeps only keptRegister and those after it.
const answerRegister, firstRegister, secondRegister, thirdRegister, fourthRegister, keptRegister, frameRegister = 0, 1, 2, 3, 4, 6, 10

// assembly is a program as it is put together.
type assembly []instruction

func (p *assembly) add(code, target, source uint8, offset int16, value int32) {
	*p = append(*p, instruction{code, source<<4 | target, offset, value})
}

func (p *assembly) set(register uint8, value int32) {
	p.add(unix.BPF_ALU64|unix.BPF_MOV|unix.BPF_K, register, 0, 0, value)
}

// setWide sets a register to 64 bits, or with a meaning other than 0 to what the kernel makes of a map's descriptor.
func (p *assembly) setWide(register, meaning uint8, value uint64) {
	p.add(unix.BPF_LD|unix.BPF_DW|unix.BPF_IMM, register, meaning, 0, int32(value))
	p.add(0, 0, 0, 0, int32(value>>32))
}

func (p *assembly) exit() {
	p.set(answerRegister, 0)
	p.add(unix.BPF_JMP|unix.BPF_EXIT, 0, 0, 0, 0)
}

// exitUnless goes on only if a register's low 32 bits pass a comparison with a value.
func (p *assembly) exitUnless(comparison, register uint8, value int32) {
	p.add(unix.BPF_JMP32|comparison|unix.BPF_K, register, 0, 2, value)
	p.exit()
}

// countBytes is the size of a cell that holds a count, and descriptorBytes of one that is given a descriptor.
const countBytes, descriptorBytes = 8, 4

// makeCell returns a descriptor of a map that has one entry, whose key is 0.
func makeCell(kind, valueBytes uint32) (int, error) {
	const keyBytes = 4
	shape := struct{ kind, keyBytes, valueBytes, entries uint32 }{kind, keyBytes, valueBytes, 1}
	cell, err := callBPF(unix.BPF_MAP_CREATE, &shape)
	if err != nil {
		return 0, fmt.Errorf("make a map: %w", err)
	}
	return cell, nil
}

// accessCell reads or writes a cell's value, as the command says.
func accessCell[Value any](command uintptr, cell int, value *Value) error {
	request := struct {
		table, _ uint32
		key      *uint32
		value    *Value
	}{table: uint32(cell), key: new(uint32), value: value}
	_, err := callBPF(command, &request)
	return err
}

// readCount returns the count in a cell, or 0 if that cannot be read.
func readCount(cell int) int64 {
	count := new(int64)
	_ = accessCell(unix.BPF_MAP_LOOKUP_ELEM, cell, count)
	return *count
}

// attachTo has the kernel run a program each time that it passes a tracepoint, until this process ends.
func attachTo(tracepoint string, instructions []instruction) error {
	program, err := loadProgram(unix.BPF_PROG_TYPE_RAW_TRACEPOINT, instructions)
	if err != nil {
		return fmt.Errorf("load a program: %w", err)
	}
	defer unix.Close(program)
	request := struct {
		name       *byte
		program, _ uint32
	}{name: &[]byte(tracepoint + "\x00")[0], program: uint32(program)}
	if _, err := callBPF(unix.BPF_RAW_TRACEPOINT_OPEN, &request); err != nil {
		return fmt.Errorf("attach to %s: %w", tracepoint, err)
	}
	return nil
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
