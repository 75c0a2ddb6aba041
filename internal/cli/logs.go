package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"splay/internal/cli/analyze"
	"splay/internal/cli/smilog"
)

// logFlags are those of the commands that read power logs.
type logFlags struct {
	smilog.Options
	nodes    []string
	separate bool
}

func (f *logFlags) add(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.Query, "query", "", "the `fields` given to --query-gpu, for logs with no header")
	cmd.Flags().DurationVar(&f.Interval, "interval", 0, "the `time` between readings, for logs with no timestamps")
	cmd.Flags().StringArrayVar(&f.Columns, "column", nil, "the `heading` of the power, if it is not evident; repeat it for a column for each GPU")
	cmd.Flags().StringVar(&f.Unit, "unit", "W", "the `unit` of a power that names none: W, mW or kW")
	cmd.Flags().StringArrayVar(&f.nodes, "node", nil, "`NAME=FILE,...` are the parts of one node's log; a FILE may have wildcards")
	cmd.Flags().BoolVar(&f.separate, "separate", false, "take each log that no --node names for a node of its own")
}

// sources reads the logs at paths, and those that only --node names.
func (f *logFlags) sources(cmd *cobra.Command, paths []string) ([]analyze.Source, error) {
	paths, nodes, err := f.withNodes(paths)
	if err != nil {
		return nil, err
	}
	if len(paths) == 0 {
		return nil, errors.New("name at least one log")
	}
	if err := distinct(paths); err != nil {
		return nil, err
	}
	sources := make([]analyze.Source, len(paths))
	line := newProgressLine(cmd)
	defer line.clear()
	errs := make([]error, len(paths))
	readers, failed := errgroup.WithContext(context.Background())
	readers.SetLimit(runtime.GOMAXPROCS(0))
	for i, path := range paths {
		if failed.Err() != nil {
			break
		}
		line.show("%d of %d logs read", i, len(paths))
		sources[i] = analyze.Source{Name: path, Node: nodes[filepath.Clean(path)]}
		if f.separate && sources[i].Node == "" {
			sources[i].Node = "=" + path // which no --node can be called
		}
		readers.Go(func() error {
			sources[i].Log, errs[i] = f.read(cmd, path)
			return errs[i]
		})
	}
	if readers.Wait() != nil {
		return nil, cmp.Or(errs...) // the first file's, whichever failed first
	}
	return sources, nil
}

// withNodes adds to paths the files that only --node names, and returns the node of each that it names.
func (f *logFlags) withNodes(paths []string) (all []string, nodes map[string]string, err error) {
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

// distinct refuses a log that is named twice, whose jobs would seem to be in step with themselves.
func distinct(paths []string) error {
	files := make([]os.FileInfo, len(paths))
	for i, path := range paths {
		if path == "-" && slices.Contains(paths[:i], path) {
			return errors.New("- is given twice, and standard input can be read only once")
		}
		files[i], _ = os.Stat(path) // reading it reports the fault
		if j := slices.IndexFunc(files[:i], func(other os.FileInfo) bool { return os.SameFile(files[i], other) }); j >= 0 {
			return fmt.Errorf("%s and %s are the same log; give each once", paths[j], path)
		}
	}
	return nil
}

func (f *logFlags) read(cmd *cobra.Command, path string) (*smilog.Log, error) {
	file, err := openInput(cmd, path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return f.parse(path, file)
}

func (f *logFlags) parse(path string, text io.Reader) (*smilog.Log, error) {
	log, err := smilog.Read(text, f.Options)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return log, nil
}

// openInput opens a file, or standard input for -.
func openInput(cmd *cobra.Command, path string) (io.ReadCloser, error) {
	if path == "-" {
		return io.NopCloser(cmd.InOrStdin()), nil
	}
	return os.Open(path)
}
