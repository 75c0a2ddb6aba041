//go:build linux

package cli

import (
	"github.com/spf13/cobra"

	"splay/internal/cli/fit"
	"splay/internal/cli/remote"
	"splay/internal/lab/plan"
)

func planShadowCommand() *cobra.Command {
	var f planFlags
	cmd := &cobra.Command{
		Use:   "shadow --cap POWER",
		Short: "Plan a running cluster from its own jobs and history",
		Long: `Plan for the jobs that run now, made as heavy as the site was at its busiest. The nodes
should be in the shadow, where no limit hides what the jobs want. It changes nothing.`,
		Example: "  splay plan shadow --cap 48MW --since 14d",
	}
	f.add(cmd)
	f.fit.add(cmd)
	return remote.Surveying(cmd, func(survey *remote.Survey, output string) error {
		f.output = output
		return f.run(cmd, func(q *plan.Question) ([]string, error) {
			facts, err := f.fit.facts(cmd, f.cap)
			if err != nil {
				return nil, err
			}
			workload, err := fit.Surveyed(survey, &facts)
			if err != nil {
				return nil, err
			}
			return fromWorkloads(cmd, q, workload, nil, facts)
		})
	})
}
