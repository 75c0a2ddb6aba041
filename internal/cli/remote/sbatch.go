package remote

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"splay/internal/base/bounded"
)

// A script for sbatch would run, but wrongly: its header would be ignored, and its body would run on every node, with no srun.
// So it is refused, with the flags that say the same.

// batchOption is one of those in a script's #SBATCH lines, by its long name.
type batchOption struct{ name, value string }

var (
	batchShortNames = map[string]string{
		"a": "array", "A": "account", "b": "begin", "c": "cpus-per-task", "d": "dependency", "D": "chdir", "e": "error", "G": "gpus", "H": "hold",
		"J": "job-name", "n": "ntasks", "N": "nodes", "o": "output", "p": "partition", "q": "qos", "t": "time", "w": "nodelist", "x": "exclude",
	}
	// batchFlags are splay's flags that take the same values as sbatch's options.
	batchFlags = map[string]string{
		"account": "project", "array": "array", "begin": "begin", "chdir": "dir", "exclude": "exclude", "hold": "hold", "job-name": "name",
		"mem": "mem", "nodelist": "nodelist", "nodes": "nodes", "output": "log", "time": "time",
	}
	batchWord = regexp.MustCompile(`(?:"[^"]*"|'[^']*'|\S)+`)
	// batchCards matches a count of accelerators, as in 8, h100:8 or gpu:h100:8.
	batchCards = regexp.MustCompile(`^(?:gpu:)?(?:([^:,]+):)?(\d+)$`)
	// batchAfter matches the dependencies that --after has too.
	batchAfter = regexp.MustCompile(`^after(ok|any|notok):(\d+)$`)
)

// batchOptions returns the options of a script's header. Like sbatch, it stops at the first command.
func batchOptions(script []byte) (options []batchOption) {
	for line := range bytes.Lines(script) {
		if trimmed := bytes.TrimSpace(line); len(trimmed) > 0 && trimmed[0] != '#' {
			break
		}
		if rest, isOption := strings.CutPrefix(string(line), "#SBATCH"); isOption {
			options = append(options, batchLine(rest)...)
		}
	}
	return options
}

func batchLine(line string) (options []batchOption) {
	unquote := strings.NewReplacer(`"`, "", "'", "").Replace
	for _, word := range batchWord.FindAllString(line, -1) {
		switch {
		case word[0] == '#':
			return options
		case strings.HasPrefix(word, "--"):
			name, value, _ := strings.Cut(word[2:], "=")
			options = append(options, batchOption{name, unquote(value)})
		case word[0] == '-' && len(word) > 1:
			name, known := batchShortNames[word[1:2]]
			override(&name, word[1:2], !known)
			options = append(options, batchOption{name, unquote(word[2:])})
		case len(options) > 0:
			options[len(options)-1].value = unquote(word)
		}
	}
	return options
}

// batchValue returns the last value of an option, or "".
func batchValue(options []batchOption, name string) (value string) {
	for _, option := range options {
		if option.name == name {
			value = option.value
		}
	}
	return value
}

// batchSize returns how many nodes and tasks a header asks for. Either is 0 if that is left to Slurm, or to a list of nodes.
func batchSize(options []batchOption) (nodes, tasks int) {
	count := func(name string) int {
		number, _ := strconv.Atoi(batchValue(options, name)) // a range is no count
		return max(number, 0)
	}
	nodes, tasks = count("nodes"), count("ntasks")
	perNode := count("ntasks-per-node")
	switch {
	case batchValue(options, "nodes") != "" || batchValue(options, "nodelist") != "":
	case tasks <= 1:
		nodes = 1
	case perNode > 0:
		nodes = (tasks + perNode - 1) / perNode
	}
	if tasks == 0 {
		tasks = nodes * max(perNode, 1)
	}
	return nodes, tasks
}

// matchingFlags returns splay's flags for some options, and the names of the options that have none.
// It gives --gpus N for a count that the header does not settle.
func matchingFlags(options []batchOption) (flags, unmatched []string) {
	count := func(name string) int {
		number, _ := strconv.Atoi(batchValue(options, name))
		return max(number, 1)
	}
	nodes, tasks := batchSize(options)
	times := map[string]int{"gpus": 1, "gpus-per-node": nodes, "gres": nodes, "gpus-per-task": tasks}
	gpus := "0"
	for _, option := range options {
		if option.name == "output" { // splay has no symbol for the job's name
			option.value = strings.ReplaceAll(option.value, "%x", cmp.Or(batchValue(options, "job-name"), "job"))
		}
		cards, after := batchCards.FindStringSubmatch(option.value), batchAfter.FindStringSubmatch(option.value)
		multiple, countsCards := times[option.name]
		asksForCards := strings.HasPrefix(option.name, "gpus") || option.name == "gres" && strings.Contains(option.value, "gpu")
		if asksForCards {
			gpus = "N"
		}
		switch flag, same := batchFlags[option.name]; {
		case same && option.value == "":
			flags = append(flags, "--"+flag)
		case same:
			flags = append(flags, "--"+flag, option.value)
		case asksForCards && countsCards && cards != nil:
			number, _ := strconv.Atoi(cards[2]) // the pattern has only digits there
			override(&gpus, strconv.Itoa(number*multiple), multiple > 0)
			flags = append(flags, "--gpus", gpus)
			if cards[1] != "" {
				flags = append(flags, "--model", cards[1])
			}
		case option.name == "cpus-per-task":
			flags = append(flags, "--cpus", strconv.Itoa(count("cpus-per-task")*count("ntasks-per-node")))
		case option.name == "dependency" && after != nil:
			flags = append(flags, "--after", strings.TrimPrefix(after[1]+":", "ok:")+after[2])
		case option.name == "signal":
			flags = append(flags, "--signal", strings.TrimPrefix(option.value, "B:"))
		default:
			unmatched = append(unmatched, option.name)
		}
	}
	if !slices.Contains(flags, "--gpus") {
		flags = append(flags, "--gpus", gpus)
	}
	return flags, unmatched
}

func batchRefusal(name string, options []batchOption) error {
	flags, unmatched := matchingFlags(options)
	return fmt.Errorf("%s: has #SBATCH lines, which splay does not read. Take them out, and give these flags:\n  splay submit %s -- COMMAND\n%s"+
		"The command runs once on each node, as under srun. With --mpi it runs on the first alone, as a batch script does.\n"+
		"To keep sbatch and your scripts, run splay beneath Slurm: see docs/tasks/slurm.md",
		name, commandLine(flags), when(len(unmatched) > 0, "These have no flag: %s.\n", strings.Join(unmatched, ", ")))
}

// refuseBatchScript looks at the job's program, or at the script that it gives to a shell, if that is on this machine too.
func (j *jobFile) refuseBatchScript() error {
	words := j.Command
	if len(words) > 1 && slices.Contains([]string{"sh", "bash", "zsh"}, filepath.Base(words[0])) {
		words = words[1:]
	}
	if len(words) == 0 || j.Image != "" {
		return nil
	}
	path := words[0]
	if !filepath.IsAbs(path) {
		path = filepath.Join(j.Dir, path)
	}
	if options := batchOptions(headOf(path)); len(options) > 0 {
		return batchRefusal(words[0], options)
	}
	return nil
}

// headOf returns the beginning of a plain file, or nothing.
func headOf(path string) []byte {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		return nil
	}
	file, err := os.Open(path)
	if err != nil {
		return nil
	}
	defer file.Close()
	head, _ := io.ReadAll(io.LimitReader(file, bounded.Small)) // what was read will do
	return head
}
