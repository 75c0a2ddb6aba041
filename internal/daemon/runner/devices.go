package runner

import (
	"fmt"

	"golang.org/x/sys/unix"

	"splay/internal/base/site"
)

// A variable cannot keep a task to its accelerators, since launchers and scripts set it anew. So the kernel refuses the task
// the device files of all other cards. With cgroups of version 2 that takes a small BPF program on the task's group.
//
// CUDA and NVML count only the cards that a process can open. Inside such a task its cards are therefore numbered from 0.

const (
	// nvidiaMajor is the major number of /dev/nvidia0 and the other cards' files.
	nvidiaMajor = 195
	// firstSharedMinor is that of /dev/nvidia-modeset. It and /dev/nvidiactl, which follows it, are for every task.
	firstSharedMinor = 254
)

// keepToCards has the kernel refuse a task that has no process yet every card but its own.
func (r *Runner) keepToCards(task cgroup, slots site.Slots) error {
	if !r.config.filtersDevices {
		return nil
	}
	var minors []int
	for slot := range slots.All {
		minor, err := r.config.Minor(slot)
		if err != nil {
			return fmt.Errorf("find the device of accelerator %d: %w", slot, err)
		}
		minors = append(minors, minor)
	}
	return task.allowOnlyCards(minors)
}

// checkDeviceFilter fails unless the groups inside g can be given a filter.
func (g cgroup) checkDeviceFilter(name string) error {
	trial, err := g.child(name)
	if err != nil {
		return err
	}
	defer trial.remove()
	return trial.allowOnlyCards(nil)
}

// allowOnlyCards attaches a filter, which lasts as long as g does. A container inside the task may add its own, and both then hold.
func (g cgroup) allowOnlyCards(minors []int) error {
	program, err := loadProgram(unix.BPF_PROG_TYPE_CGROUP_DEVICE, cardFilter(minors))
	if err != nil {
		return fmt.Errorf("load a filter of devices: %w", err)
	}
	defer unix.Close(program)
	group, err := unix.Open(string(g), unix.O_RDONLY|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("open %s: %w", g, err)
	}
	defer unix.Close(group)
	request := struct{ target, program, kind, flags uint32 }{uint32(group), uint32(program), unix.BPF_CGROUP_DEVICE, unix.BPF_F_ALLOW_MULTI}
	if _, err := callBPF(unix.BPF_PROG_ATTACH, &request); err != nil {
		return fmt.Errorf("attach a filter of devices to %s: %w", g, err)
	}
	return nil
}

// cardFilter returns a program that allows every device but the cards whose minor numbers are not given.
// Register 1 points to the kernel's struct bpf_cgroup_dev_ctx, and register 0 holds the verdict.
func cardFilter(minors []int) []instruction {
	const kindField, majorField, minorField = 0, 4, 8
	const verdict, request, scratch = 0, 1, 2
	load := func(field int16) instruction {
		return instruction{code: unix.BPF_LDX | unix.BPF_MEM | unix.BPF_W, registers: request<<4 | scratch, offset: field}
	}
	compute := func(operation, register uint8, value int32) instruction {
		return instruction{code: unix.BPF_ALU64 | operation | unix.BPF_K, registers: register, value: value}
	}
	exit := instruction{code: unix.BPF_JMP | unix.BPF_EXIT}
	program := []instruction{compute(unix.BPF_MOV, verdict, 1)}
	// allowUnless skips an exit, which would allow the device, if a comparison holds.
	allowUnless := func(comparison uint8, value int32) {
		program = append(program, instruction{code: unix.BPF_JMP | comparison | unix.BPF_K, registers: scratch, offset: 1, value: value}, exit)
	}
	program = append(program, load(kindField), compute(unix.BPF_AND, scratch, 0xffff)) // the upper half is the kind of access
	allowUnless(unix.BPF_JEQ, unix.BPF_DEVCG_DEV_CHAR)
	program = append(program, load(majorField))
	allowUnless(unix.BPF_JEQ, nvidiaMajor)
	program = append(program, load(minorField))
	allowUnless(unix.BPF_JLT, firstSharedMinor)
	for _, minor := range minors {
		allowUnless(unix.BPF_JNE, int32(minor))
	}
	return append(program, compute(unix.BPF_MOV, verdict, 0), exit)
}
