package cli

import (
	"encoding/json"
	"fmt"

	"github.com/spf13/cobra"

	"splay/internal/cli/analyze"
	"splay/internal/cli/remote"
)

type analyzeFlags struct {
	logFlags
	output string
}

func analyzeCommand() *cobra.Command {
	var f analyzeFlags
	cmd := &cobra.Command{
		Use:   "analyze LOG...",
		Short: "Find the rhythms in power logs, and whether they are in step",
		Long: `Read power logs of nvidia-smi, dcgmi, Prometheus or Grafana, taken at the same time, and report each job's
period, duty and swing, and how far the jobs are in step. A LOG of - is standard input.`,
		Example: `  nvidia-smi --query-gpu=timestamp,index,power.draw.instant --format=csv -lms 100 > $(hostname).csv
  splay analyze *.csv`,
		RunE: f.run,
	}
	f.add(cmd)
	cmd.Flags().StringVarP(&f.output, "output", "o", "text", "`format`: text or json")
	cmd.Flags().SortFlags = false
	return cmd
}

// run analyzes the logs at paths. The zero flags print text.
func (f *analyzeFlags) run(cmd *cobra.Command, paths []string) error {
	if err := checkOutput(f.output); err != nil {
		return badInput(err)
	}
	sources, err := f.sources(cmd, paths)
	if err != nil {
		return badInput(err)
	}
	result, err := analyze.Analyze(sources)
	if err != nil {
		return badInput(err)
	}
	return f.print(cmd, result)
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
