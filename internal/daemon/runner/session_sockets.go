package runner

import (
	"os"

	"golang.org/x/sys/unix"
)

// Only a TCP socket counts its own bytes, and only while it is open. But from Linux 6.3 on, the kernel passes a tracepoint with
// the length of whatever any socket sends or receives. A BPF program on those adds up the lengths for the processes of one cgroup.

// socketCount is how many bytes a cgroup's processes have sent and received. It lasts as long as the supervisor.
type socketCount struct{ cell int }

// countSockets begins such a count. It fails if the task has no cgroup, the supervisor is not root, or the kernel is too old.
func countSockets(group cgroup) (*socketCount, error) {
	directory, err := os.Open(string(group))
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	groups, err := makeCell(unix.BPF_MAP_TYPE_CGROUP_ARRAY, descriptorBytes)
	if err != nil {
		return nil, err
	}
	if err := accessCell(unix.BPF_MAP_UPDATE_ELEM, groups, new(uint32(directory.Fd()))); err != nil {
		return nil, err
	}
	count, err := makeCell(unix.BPF_MAP_TYPE_ARRAY, countBytes)
	if err != nil {
		return nil, err
	}
	for _, tracepoint := range []string{"sock_send_length", "sock_recv_length"} {
		if err := attachTo(tracepoint, socketProgram(groups, count)); err != nil {
			return nil, err
		}
	}
	return &socketCount{count}, nil
}

// bytes returns the count so far, or 0 if there is none.
func (c *socketCount) bytes() int64 {
	if c == nil {
		return 0
	}
	return readCount(c.cell)
}

// socketProgram returns a program that adds a call's result to a count, if the caller is in the cgroup that a map holds.
// Register 1 points to the tracepoint's arguments. The second is the result, which is under 0 for an error.
func socketProgram(groups, count int) []instruction {
	const resultField, underCgroup = 8, 37 // bpf_current_task_under_cgroup
	var p assembly
	p.add(unix.BPF_LDX|unix.BPF_MEM|unix.BPF_DW, keptRegister, firstRegister, resultField, 0)
	p.add(unix.BPF_ALU|unix.BPF_MOV|unix.BPF_X, keptRegister, keptRegister, 0, 0) // which keeps the low 32 bits
	p.exitUnless(unix.BPF_JSGT, keptRegister, 0)

	p.setWide(firstRegister, unix.BPF_PSEUDO_MAP_FD, uint64(groups))
	p.set(secondRegister, 0)
	p.add(unix.BPF_JMP|unix.BPF_CALL, 0, 0, 0, underCgroup)
	p.exitUnless(unix.BPF_JEQ, answerRegister, 1)

	p.setWide(firstRegister, unix.BPF_PSEUDO_MAP_VALUE, uint64(count))
	p.add(unix.BPF_STX|unix.BPF_ATOMIC|unix.BPF_DW, firstRegister, keptRegister, 0, unix.BPF_ADD)
	p.exit()
	return p
}
