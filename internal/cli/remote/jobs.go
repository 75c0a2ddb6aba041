package remote

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	pb "splay/api/splayv1"
	"splay/client"
)

func jobsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "jobs [ARRAY | FIRST-LAST]", Aliases: []string{"list", "ls"}, Short: "List jobs, the newest first", Args: cobra.MaximumNArgs(1)}
	picked := selectorFlags(cmd)
	project := cmd.Flags().String("project", "", "only the jobs of the project of this `name`")
	limit := limitFlag(cmd, 50)
	return view(cmd, func(ctx context.Context, r reading) (*pb.ListJobsResponse, error) {
		ids, err := r.parseJobsOrArrays(ctx, r.consistency)
		if err != nil {
			return nil, err
		}
		states, filter, err := picked.parse(append(ids, idRange{})[0])
		if err != nil {
			return nil, err
		}
		list, err := pages(*limit, func(size uint32, token string) (*pb.ListJobsResponse, error) {
			return r.ListJobs(ctx, &pb.ListJobsRequest{
				Consistency: r.consistency, States: states, User: picked.user, Project: *project, Filter: filter, NewestFirst: true, PageSize: size, PageToken: token,
			})
		})
		if list.GetLabelsForgotten() {
			r.note("splay: some finished jobs may be missing, since their labels are no longer kept")
		}
		return list, err
	}, func(out io.Writer, list *pb.ListJobsResponse) {
		t := newTable(out, "ID", "NAME", "USER", "STATE", "GPUS", "NODES", "TIME", "ENERGY", "REASON")
		for _, job := range list.GetJobs() {
			t.row(job.GetId(), job.GetSpec().GetName()+when(job.GetArray() != 0, "[%d]", job.GetArrayIndex()), job.GetUser(), word(job.GetState()), job.GetSpec().GetGpus(),
				when(job.GetNodes() > 0, "%d", job.GetNodes()), when(job.GetEndUnseen() && elapsed(job, list.GetFreshness()) != "", "<=")+elapsed(job, list.GetFreshness()),
				shortBill(job), job.GetReason())
		}
		t.Flush()
	})
}

// shortBill is a job's energy in a list. A plus sign marks one that leaves out some time which was not measured.
func shortBill(job *pb.Job) string {
	unmeasured := job.GetUnmeasuredGpuS() > 0
	return when(job.GetEnergyJ() > 0 || unmeasured, "%s", billed(job)) + when(unmeasured, "+")
}

// bill is the energy of a job, a user or a row of usage.
type bill interface {
	GetEnergyJ() float64
	GetEstimatedEnergyJ() float64
}

// billed spells a bill's energy, after a tilde if any of it is an estimate.
func billed(b bill) string { return when(b.GetEstimatedEnergyJ() > 0, "~") + energy(b.GetEnergyJ()) }

// explainTilde ends a table that has such a tilde.
func explainTilde[B bill](out io.Writer, bills ...B) {
	if slices.ContainsFunc(bills, func(b B) bool { return b.GetEstimatedEnergyJ() > 0 }) {
		fmt.Fprintln(out, "~ Partly an estimate, since ballast burnt beside the work and is left out.")
	}
}

func gpuTime(seconds float64) string {
	if seconds >= 3600 {
		return fmt.Sprintf("%.1f GPU-hours", seconds/3600)
	}
	return fmt.Sprintf("%.0f GPU-seconds", math.Ceil(seconds))
}

// elapsed is how long the latest attempt has run.
func elapsed(job *pb.Job, freshness *pb.Freshness) string {
	end := siteTime(freshness)
	if job.GetRequeued() != nil {
		end = job.GetRequeued().AsTime()
	} else if job.GetEnded() != nil {
		end = job.GetEnded().AsTime()
	}
	ran := job.GetStarted() != nil && job.GetState() != pb.JobState_JOB_STATE_QUEUED
	return when(ran, "%v", max(0, end.Sub(job.GetStarted().AsTime())).Round(time.Second))
}

func describeCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "describe JOB", Short: "Show a job, its events, and why it waits or is slow", Args: cobra.ExactArgs(1)}
	showEnv := cmd.Flags().Bool("show-env", false, "show the values of the job's variables too")
	return view(cmd, func(ctx context.Context, r reading) (*pb.GetJobResponse, error) {
		id, err := parseID[uint64]("job", r.args[0])
		if err != nil {
			return nil, err
		}
		job, err := r.GetJob(ctx, &pb.GetJobRequest{Consistency: r.consistency, Id: id})
		if !*showEnv {
			hideValues(job.GetJob().GetSpec().GetEnv())
		}
		return job, err
	}, describe)
}

func describe(out io.Writer, d *pb.GetJobResponse) {
	job, spec, rhythm, offset := d.GetJob(), d.GetJob().GetSpec(), d.GetRhythm(), d.GetOffset()
	t := newTable(out)
	t.field("Job", fmt.Sprint(job.GetId()))
	t.field("Name", spec.GetName())
	t.field("User", job.GetUser())
	t.field("State", word(job.GetState()))
	t.field("Reason", job.GetReason())
	t.field("GPUs", fmt.Sprint(spec.GetGpus()))
	t.field("Shape", when(spec.GetSplit(), "may be split")+when(spec.GetNodes() > 0, "on %d of the nodes, evenly", spec.GetNodes()))
	t.field("Model", spec.GetModel())
	t.field("CPUs", when(spec.GetCpus() > 0, "at most %g on each node", spec.GetCpus()))
	t.field("Memory", when(spec.GetMemoryBytes() > 0, "at most %.6g GiB on each node", float64(spec.GetMemoryBytes())/(1<<30)))
	t.field("Nodelist", spec.GetNodelist())
	t.field("Exclude", spec.GetExclude())
	t.field("Within", map[pb.Tier]string{pb.Tier_TIER_NVLINK: "one NVLink domain", pb.Tier_TIER_LEAF: "one leaf"}[spec.GetWithin()]+
		when(spec.GetSegment() > 0, " for each segment of %d nodes", spec.GetSegment()))
	t.field("Array", when(job.GetArray() != 0, "index %d of array %d", job.GetArrayIndex(), job.GetArray())+
		when(job.GetArray() == job.GetId(), "; `splay jobs %d` lists all of its jobs", job.GetId()))
	t.field("Priority", fmt.Sprint(spec.GetPriority()))
	t.field("Power priority", when(spec.GetPowerPriority() != 0, "%d", spec.GetPowerPriority()))
	t.field("Project", spec.GetProject())
	t.field("Borrows", when(job.GetBorrows(), "yes, so it is slowed, shed and preempted before jobs within their guarantees"))
	t.field("Protected", when(spec.GetProtected(), "yes")+when(spec.GetPowerLevelW() > 0, ", at %s for each accelerator", watts(spec.GetPowerLevelW())))
	t.field("Preemptible", when(spec.GetPreemptible(), "yes")+when(job.GetPreemptions() > 0, "; preemptions so far: %d", job.GetPreemptions()))
	t.field("Command", commandLine(spec.GetCommand()))
	t.field("Image", spec.GetImage())
	t.field("Digest", job.GetImageDigest())
	for _, mount := range spec.GetMounts() {
		t.field("Mount", mount)
	}
	t.field("Directory", spec.GetDir())
	t.field("Log", spec.GetLog())
	t.field("Secrets", strings.Join(spec.GetSecrets(), ", "))
	for _, name := range slices.Sorted(maps.Keys(spec.GetEnv())) {
		t.field("Env", name+"="+spec.GetEnv()[name])
	}
	for _, name := range slices.Sorted(maps.Keys(spec.GetLabels())) {
		t.field("Label", name+"="+spec.GetLabels()[name])
	}
	t.field("Time limit", when(spec.GetTimeLimitS() > 0, "%s", seconds(spec.GetTimeLimitS())))
	t.field("Grace", when(spec.GetGraceS() > 0, "%s", seconds(spec.GetGraceS())))
	t.field("Requeue after", when(spec.GetRequeueAfterS() > 0, "%s", seconds(spec.GetRequeueAfterS())))
	t.field("Witnesses", witnesses(job))
	t.field("MPI", when(spec.GetMpi(), "the command runs on rank 0 alone"))
	t.field("Idle limit", when(spec.GetIdleS() > 0, "%s", seconds(spec.GetIdleS())))
	t.field("Stall after", when(spec.GetStallAfterS() > 0, "%s", seconds(spec.GetStallAfterS())))
	t.field("Signal", when(spec.GetSignal() != "", "%s, up to %s before a stop", spec.GetSignal(), seconds(spec.GetNoticeS())))
	t.field("On limit", when(spec.GetOnLimit() == pb.OnLimit_ON_LIMIT_REQUEUE, "requeue"))
	t.field("After", afterText(spec.GetAfter()))
	t.field("Begin", instant(spec.GetBegin())+when(spec.GetDelayS() > 0, "%s after its submission", seconds(spec.GetDelayS())))
	t.field("Retries", when(spec.GetRetries() > 0, "%d", spec.GetRetries()))
	spares := d.GetSpareNodes()
	t.field("Spares", when(spec.GetSpares() > 0, "%d of %d", len(spares), spec.GetSpares())+when(len(spares) > 0, ": %s", strings.Join(spares, ", ")))
	t.field("Attempt", when(job.GetAttempt() > 1, "%d", job.GetAttempt()))
	t.field("Exit code", when(job.GetExitCode() != 0 || job.GetState() == pb.JobState_JOB_STATE_DONE, "%d", job.GetExitCode()))
	t.field("Submitted", instant(job.GetSubmitted()))
	t.field("Ran for", elapsed(job, d.GetFreshness())+when(job.GetEndUnseen() && elapsed(job, d.GetFreshness()) != "", " at most, since nobody saw it end"))
	t.field("Time lost", slowdown(job.GetSlowdown()))
	t.field("Energy", when(job.GetEnergyJ() > 0, "%s", energy(job.GetEnergyJ()))+
		when(job.GetEstimatedEnergyJ() > 0, ", of which %s is an estimate, since ballast burnt beside it", energy(job.GetEstimatedEnergyJ())))
	t.field("Not measured", when(job.GetUnmeasuredGpuS() > 0, "%s, whose energy is left out", gpuTime(job.GetUnmeasuredGpuS())))
	t.field("Power", jobPower(rhythm))
	t.field("Rhythm", when(rhythm.GetKnown() && rhythm.GetStalledS() == 0, "every %s, computing %s of it, swinging %s",
		seconds(rhythm.GetPeriodS()), percent(rhythm.GetDuty()), watts(rhythm.GetSwingW())))
	t.field("Offset", when(offset.GetSeq() > 0, "order %d: fall back %s from %s",
		offset.GetSeq(), seconds(offset.GetDelayS()), instant(offset.GetFrom())))
	t.Flush()

	if placement := d.GetPlacement(); len(placement) > 0 {
		fmt.Fprintln(out)
		t = newTable(out, "RANK", "NODE", "GPUS", "")
		const most = 16
		for _, p := range placement[:min(most, len(placement))] {
			t.row(p.GetRank(), p.GetNodeName(), ranges(p.GetGpus()), when(p.GetEnded(), "ended"))
		}
		t.Flush()
		fmt.Fprint(out, when(len(placement) > most, "and %d more; -o json shows all\n", len(placement)-most))
	}
	describeAttempts(out, job, d.GetAttempts())
	fmt.Fprintln(out)
	t = newTable(out, "TIME", "EVENT")
	for _, event := range d.GetEvents() {
		t.row(instant(event.GetAt()), event.GetText())
	}
	t.Flush()
}

// jobPower gives a running job's draw and its limit. A limit does not show that the job computes.
func jobPower(r *pb.Rhythm) string {
	if r == nil {
		return ""
	}
	ballast := when(r.GetBallastW() >= 1, " beside %s of ballast (the split is an estimate)", watts(r.GetBallastW()))
	return fmt.Sprintf("%s%s, under a limit of %s of peak%s (%s old)", watts(r.GetDrawW()), ballast, percent(r.GetLevel()),
		when(r.GetStalledS() > 0, "; it has drawn little for %s", seconds(r.GetStalledS())), seconds(r.GetAgeS()))
}

// tryEach goes on past an item that fails, but not past a cluster that does.
func tryEach[T any](ctx context.Context, items []T, act func(T) error) error {
	const mostNamed = 20
	var failures []error
	for i, item := range items {
		err := act(item)
		failures = append(failures, err)
		if client.Temporary(err) || ctx.Err() != nil {
			if rest := items[i+1:]; len(rest) > 0 {
				failures = append(failures, fmt.Errorf("not tried: %s%s",
					strings.Trim(fmt.Sprint(rest[:min(len(rest), mostNamed)]), "[]"), when(len(rest) > mostNamed, " and %d more", len(rest)-mostNamed)))
			}
			break
		}
	}
	return errors.Join(failures...)
}
