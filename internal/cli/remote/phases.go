package remote

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	pb "splay/api/splayv1"
)

func coherenceCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "coherence",
		Short: "Show how far the jobs are in step",
		Long: `Show each cohort of jobs that share a period. R1 to R16 are its order parameters: Rm is 1 if the
jobs form m tight clusters, and about CHANCE if their phases are random.`,
	}
	return view(cmd, func(ctx context.Context, r reading) (*pb.GetCoherenceResponse, error) {
		return r.GetCoherence(ctx, &pb.GetCoherenceRequest{})
	}, coherence)
}

func coherence(out io.Writer, c *pb.GetCoherenceResponse) {
	fmt.Fprintf(out, "%d of %d reporting jobs have a rhythm. Offsets ordered: %d, %s in all. (%s old)\n\n",
		c.GetRhythmicJobs(), c.GetJobs(), c.GetOrders(), seconds(c.GetDelayedS()), seconds(c.GetAgeS()))
	t := newTable(out, "PERIOD", "JOBS", "IF LOCKED", "RIPPLE", "R1", "HIGHEST", "CHANCE", "R1..R16", "STATE")
	for _, cohort := range c.GetCohorts() {
		order := cohort.GetOrder()
		highest := slices.Max(order)
		state := "not locked"
		switch {
		case cohort.GetLocked():
			state = "locked" + when(cohort.GetScattering(), ", scattering")
		case cohort.GetScattering():
			state = "scattering"
		}
		t.row(seconds(cohort.GetPeriodS())+when(cohort.GetCycles() > 1, " (%d cycles)", cohort.GetCycles()), cohort.GetJobs(),
			watts(cohort.GetSwingW()), watts(cohort.GetRippleW()), fmt.Sprintf("%.2f", order[0]),
			fmt.Sprintf("R%d %.2f", slices.Index(order, highest)+1, highest), fmt.Sprintf("%.2f", cohort.GetChance()), bars(order, 0, 1), state)
	}
	t.Flush()

	fmt.Fprintln(out)
	t = newTable(out, "LINE IN THE DRAW", "AMPLITUDE", "CHANCE")
	for _, line := range c.GetSpectrum().GetLines() {
		t.row(seconds(line.GetPeriodS()), watts(line.GetAmplitudeW()), watts(line.GetChanceW()))
	}
	t.Flush()

	fmt.Fprintln(out)
	t = newTable(out, "LOOP", "LAG", "WHICH IS", "ATTRACTS R1 AT", "R2 AT", "R16 AT", "STATE")
	for _, loop := range c.GetLoops() {
		at := func(harmonic int) string {
			return when(loop.GetPeriodS() > 0, "%s", seconds(loop.GetAttractiveS()[harmonic-1]))
		}
		state := "acting" + when(loop.GetCorrected() > 0, ", corrected for its lag in %.0f%% of jobs", 100*loop.GetCorrected())
		if loop.GetBackedOff() {
			state = "backed off"
		}
		t.row(loop.GetName(), seconds(loop.GetLagS()), loop.GetLagSource(), at(1), at(2), at(16), state)
	}
	t.Flush()
}

func offsetsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "offsets [JOB]", Short: "Show each running job's latest order to fall back in its cycle", Args: cobra.MaximumNArgs(1)}
	limit := limitFlag(cmd, 1000)
	return view(cmd, func(ctx context.Context, r reading) (*pb.ListOffsetsResponse, error) {
		var job uint64
		if len(r.args) == 1 {
			var err error
			if job, err = parseID[uint64]("job", r.args[0]); err != nil {
				return nil, err
			}
			r.noteArray(ctx, job)
		}
		return pages(*limit, func(size uint32, token string) (*pb.ListOffsetsResponse, error) {
			return r.ListOffsets(ctx, &pb.ListOffsetsRequest{Consistency: r.consistency, Job: job, PageSize: size, PageToken: token})
		})
	}, func(out io.Writer, list *pb.ListOffsetsResponse) {
		t := newTable(out, "JOB", "ORDER", "DELAY", "FROM", "IN ALL")
		for _, o := range list.GetOffsets() {
			t.row(o.GetJob(), o.GetSeq(), seconds(o.GetDelayS()), instant(o.GetFrom()), seconds(o.GetTotalS()))
		}
		t.Flush()
	})
}

func lockCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "lock", Short: "Throw the simulated fleet of `splay up` into step, to watch it scatter"}
	clusters := cmd.Flags().Uint32("clusters", 1, "`number` of evenly spaced clusters")
	return action(cmd, func(ctx context.Context, s *session) error {
		response, err := s.Lock(ctx, &pb.LockRequest{Clusters: *clusters})
		if err != nil {
			return err
		}
		return s.report(response, "the fleet is in step; see it scatter with `splay coherence --watch`")
	})
}

func stallCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "stall", Short: "Stop every simulated job of `splay up` for a while, to watch ballast hold the draw up"}
	length := cmd.Flags().Duration("for", 20*time.Second, "how long the jobs stop for, from 1s to 10m")
	return action(cmd, func(ctx context.Context, s *session) error {
		if *length <= 0 {
			return wrong("--for: must be above 0")
		}
		response, err := s.Stall(ctx, &pb.StallRequest{Seconds: length.Seconds()})
		if err != nil {
			return err
		}
		return s.report(response, "every job is stalled for %v; see the draw with `splay status --watch`", *length)
	})
}
