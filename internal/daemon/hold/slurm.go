package hold

import (
	"bytes"
	"context"
	"fmt"
	"os/exec"
	"strings"
	"time"
)

const (
	// commandWithin bounds one of Slurm's commands.
	commandWithin = 30 * time.Second
	// mostNames is how many nodes or jobs one command names, since the system limits an argument's length.
	mostNames = 1000
	// mostNodes is more than any Slurm has.
	mostNodes = 1 << 20
)

// Slurm runs one of Slurm's commands, such as scontrol, and returns its output.
type Slurm func(ctx context.Context, program string, args ...string) (string, error)

// Exec is the real Slurm.
func Exec(ctx context.Context, program string, args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, commandWithin)
	defer cancel()
	cmd, complaint := exec.CommandContext(ctx, program, args...), new(bytes.Buffer)
	cmd.Stderr = complaint
	output, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("%s %.200s: %w: %s", program, strings.Join(args, " "), err, bytes.TrimSpace(append(complaint.Bytes(), output...)))
	}
	return string(output), nil
}

// change runs scontrol for its effect.
func (s Slurm) change(ctx context.Context, args ...string) error {
	_, err := s(ctx, "scontrol", args...)
	return err
}

// record is the fields of one of the things that scontrol shows.
type record map[string]string

// show returns the records of one kind, by their field key.
func (s Slurm) show(ctx context.Context, kind, key string) (map[string]record, error) {
	output, err := s(ctx, "scontrol", "--all", "--oneliner", "show", kind)
	records := map[string]record{}
	for line := range strings.Lines(output) {
		fields := record{}
		for field := range strings.FieldsSeq(line) {
			name, value, _ := strings.Cut(field, "=")
			fields[name] = value
		}
		if name, ok := fields[key]; ok {
			records[name] = fields
		}
	}
	return records, err
}

// table returns the rows that squeue or sinfo prints, with these columns. Only the last may hold a "|".
func (s Slurm) table(ctx context.Context, program string, columns []string, args ...string) (rows [][]string, _ error) {
	output, err := s(ctx, program, append(args, "--all", "--noheader", "--Format", strings.Join(columns, ":0|,")+":0")...)
	for line := range strings.Lines(output) {
		if row := strings.SplitN(strings.TrimSpace(line), "|", len(columns)); len(row) == len(columns) {
			rows = append(rows, row)
		}
	}
	return rows, err
}

// whole returns the job that a job is a part of: "12" for "12+1", which is part of a heterogeneous one.
func whole(job string) string {
	first, _, _ := strings.Cut(job, "+")
	return first
}
