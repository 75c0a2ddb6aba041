package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"splay/internal/cli/analyze"
	"splay/internal/cli/remote"
	"splay/internal/cli/smilog"
)

type analyzeFlags struct {
	smilog.Options
	output   string
	nodes    []string
	separate bool
}

func analyzeCommand() *cobra.Command {
	var f analyzeFlags
	cmd := &cobra.Command{
		Use:   "analyze LOG...",
		Short: "Find the rhythms in nvidia-smi logs, and whether they are in step",
		Long: `Read power logs of nvidia-smi, one for each node and taken at the same time, and report each job's
period, duty and swing, and how far the jobs are in step. A LOG of - is standard input.`,
		Example: `  nvidia-smi --query-gpu=timestamp,index,power.draw.instant --format=csv -lms 100 > $(hostname).csv
  splay analyze *.csv`,
		RunE: f.run,
	}
	cmd.Flags().StringVar(&f.Query, "query", "", "the `fields` given to --query-gpu, for logs with no header")
	cmd.Flags().DurationVar(&f.Interval, "interval", 0, "the `time` between readings, for logs with no timestamps")
	cmd.Flags().StringArrayVar(&f.Columns, "column", nil, "the `heading` of the power, if it is not evident; repeat it for a column for each GPU")
	cmd.Flags().StringVar(&f.Unit, "unit", "W", "the `unit` of a power that names none: W, mW or kW")
	cmd.Flags().StringArrayVar(&f.nodes, "node", nil, "`NAME=FILE,...` are the parts of one node's log; a FILE may have wildcards")
	cmd.Flags().BoolVar(&f.separate, "separate", false, "take each log that no --node names for a node of its own")
	cmd.Flags().StringVarP(&f.output, "output", "o", "text", "`format`: text or json")
	cmd.Flags().SortFlags = false
	return cmd
}

// run analyzes the logs at paths. The zero flags print text.
func (f *analyzeFlags) run(cmd *cobra.Command, paths []string) error {
	if err := checkOutput(f.output); err != nil {
		return badInput(err)
	}
	paths, nodes, err := f.withNodes(paths)
	if err != nil {
		return badInput(err)
	}
	if len(paths) == 0 {
		return badInput(errors.New("name at least one log"))
	}
	if err := distinct(paths); err != nil {
		return badInput(err)
	}
	sources := make([]analyze.Source, len(paths))
	for i, path := range paths {
		log, err := f.read(cmd, path)
		if err != nil {
			return badInput(err)
		}
		sources[i] = analyze.Source{Name: path, Log: log, Node: nodes[filepath.Clean(path)]}
		if f.separate && sources[i].Node == "" {
			sources[i].Node = "=" + path // which no --node can be called
		}
	}
	result, err := analyze.Analyze(sources)
	if err != nil {
		return badInput(err)
	}
	return f.print(cmd, result)
}

// withNodes adds to paths the files that only --node names, and returns the node of each that it names.
func (f *analyzeFlags) withNodes(paths []string) (all []string, nodes map[string]string, err error) {
	all, nodes = slices.Clone(paths), map[string]string{}
	for _, flag := range f.nodes {
		node, list, _ := strings.Cut(flag, "=")
		if node == "" || list == "" {
			return nil, nil, fmt.Errorf("--node: %q is not NAME=FILE,FILE", flag)
		}
		for pattern := range strings.SplitSeq(list, ",") {
			files, _ := filepath.Glob(pattern)
			if len(files) == 0 {
				return nil, nil, fmt.Errorf("--node %s: no file matches %q", node, pattern)
			}
			for _, file := range files {
				file = filepath.Clean(file)
				if other := nodes[file]; other != "" && other != node {
					return nil, nil, fmt.Errorf("--node: %s is given for both %s and %s", file, other, node)
				}
				nodes[file] = node
				if !slices.ContainsFunc(all, func(path string) bool { return filepath.Clean(path) == file }) {
					all = append(all, file)
				}
			}
		}
	}
	return all, nodes, nil
}

func (f *analyzeFlags) print(cmd *cobra.Command, result *analyze.Result) error {
	if f.output != "json" {
		return result.Print(cmd.OutOrStdout(), remote.Plain)
	}
	return printJSON(cmd, result)
}

func checkOutput(format string) error {
	if format != "" && format != "text" && format != "json" {
		return fmt.Errorf("--output: %q is not text or json", format)
	}
	return nil
}

func printJSON(cmd *cobra.Command, result any) error {
	encoder := json.NewEncoder(cmd.OutOrStdout())
	encoder.SetIndent("", "  ")
	return encoder.Encode(result)
}

// distinct refuses a log that is named twice, whose jobs would seem to be in step with themselves.
func distinct(paths []string) error {
	files := make([]os.FileInfo, len(paths))
	for i, path := range paths {
		files[i], _ = os.Stat(path) // reading it reports the fault
		if j := slices.IndexFunc(files[:i], func(other os.FileInfo) bool { return os.SameFile(files[i], other) }); j >= 0 {
			return fmt.Errorf("%s and %s are the same log; give each once", paths[j], path)
		}
	}
	return nil
}

func (f *analyzeFlags) read(cmd *cobra.Command, path string) (*smilog.Log, error) {
	from := cmd.InOrStdin()
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		from = file
	}
	log, err := smilog.Read(from, f.Options)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return log, nil
}
