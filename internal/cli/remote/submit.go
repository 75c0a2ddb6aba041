package remote

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"splay/client"
)

type submitFlags struct {
	job            jobFile
	env, labels    []string
	key, user      string
	wait, parsable bool
}

func submitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "submit [FILE | -] [-- COMMAND...]",
		Short: "Queue a job",
		Long: `Queue a job from flags, or from a YAML or JSON file with the same names; a flag beats the file.
The command runs once on each of the job's nodes, in this directory or its image's, unless --dir says otherwise.`,
		Example: `  splay submit --gpus 16 --time 2h -- python train.py
  splay submit --gpus 72 --within nvlink --cpus 128 --mem 800G -- python train.py
  splay submit job.yaml --wait
  splay submit --gpus 1 --array 0-99 --preemptible --grace 2m -- python sweep.py
  splay submit --gpus 8 --work 30s    # a simulated job, for splay up`,
		Args: func(cmd *cobra.Command, args []string) error {
			if files, _ := splitAtDash(cmd, args); len(files) > 1 {
				return fmt.Errorf("give one job file, or put the command after --: splay submit --gpus N -- %s", commandLine(files))
			}
			return nil
		},
	}
	var o submitFlags
	o.define(cmd.Flags())
	return action(cmd, o.submit)
}

func (o *submitFlags) define(f *pflag.FlagSet) {
	o.job.GPUs = f.Uint32P("gpus", "G", 0, "`number` of accelerators in all: of one model, in equal parts on few nodes; may be 0")
	f.Uint32VarP(&o.job.Nodes, "nodes", "N", 0, "exactly this `number` of nodes")
	f.BoolVar(&o.job.Split, "split", false, "take any accelerators, in unequal parts and of mixed models, to start sooner")
	f.StringVar(&o.job.Model, "model", "", "only accelerators with these `words` in their name, such as h100")
	f.Float64Var(&o.job.CPUs, "cpus", 0, "reserve this `number` of processors on each node, and limit the job to that")
	f.StringVar(&o.job.Mem, "mem", "", "reserve memory of this `size` on each node, and limit the job to that: 512M, 64G")
	f.StringVarP((*string)(&o.job.NodeList), "nodelist", "w", "", "take only these `nodes`, or if they are too few, all of them and others: gpu[01-04],gpu09")
	f.StringVarP((*string)(&o.job.Exclude), "exclude", "x", "", "keep off these `nodes`")
	f.StringVar(&o.job.Within, "within", "", "require one domain of this `tier`: nvlink or leaf")
	f.Uint32Var(&o.job.Segment, "segment", 0, "require one NVLink domain, or one of --within, for each run of this `number` of nodes")
	f.StringVarP(&o.job.Array, "array", "a", "", "one job for each of these `indexes`, in $SPLAY_ARRAY_INDEX: 0-99, 1,3,5, 0-90:10, or 0-99%8 for 8 at a time")
	f.StringArrayVarP((*[]string)(&o.job.After), "after", "d", nil, "start once these `jobs` are done: 41, 40-139, or any:41 and notok:41 for other ends")
	f.StringVarP(&o.job.Begin, "begin", "b", "", "start no sooner than this `time`: 16:00, 2027-03-01T16:00, now+2h")
	f.BoolVarP(&o.job.Hold, "hold", "H", false, "do not start until splay release")
	f.StringVarP(&o.job.Name, "name", "J", "", "a name to show in lists")
	f.StringVarP(&o.job.Time, "time", "t", "", "time `limit`: 90m, 2h30m, 3d or, as in Slurm, MINUTES, HH:MM:SS, D-HH:MM")
	f.Int32Var(&o.job.Priority, "priority", 0, "a higher `number` starts sooner, and preempts lower ones that allow it; over 0 needs a quota")
	f.Int32Var(&o.job.PowerPriority, "power-priority", 0, "a higher `number` is slowed later when watts are short; over 0 needs a quota")
	f.StringVar(&o.job.Project, "project", "", "the `name` of the project to charge it to, if not your default")
	f.BoolVar(&o.job.Protected, "protected", false, "admit the job at full power, and slow it last; it needs a quota")
	f.StringVar(&o.job.PowerLevel, "power-level", "", "`watts` for each accelerator of a protected job, as in 450W, in place of their peak")
	f.BoolVar(&o.job.Preemptible, "preemptible", false, "let a job of a higher priority stop this one, which is then queued again")
	f.StringVar(&o.job.Grace, "grace", "", "the `span` from SIGTERM to SIGKILL (10s); if given, SIGTERM comes so long before the time limit")
	f.StringVar(&o.job.RequeueAfter, "requeue-after", "", "queue the job again if one of its nodes is silent for this `span`")
	f.StringVar(&o.job.StallAfter, "stall-after", "", "end an attempt once no rank has computed for this `span`, which uses a retry")
	f.StringVar(&o.job.Signal, "signal", "", "warn of a time limit, a preemption, a curtailment or a requeue by this `signal`, up to so long before SIGTERM: USR1@5m")
	f.StringVar(&o.job.OnLimit, "on-limit", "", "the `action` at the time limit: fail (the default) or requeue")
	f.Uint32Var(&o.job.Retries, "retries", 0, "`number` of times to start again after a failure")
	f.Uint32Var(&o.job.Spares, "spares", 0, "`number` of nodes to keep near the job, to replace any that fail")
	f.BoolVar(&o.job.MPI, "mpi", false, "run the command on rank 0 alone, where mpirun can start the other ranks")
	f.StringArrayVarP(&o.env, "env", "e", nil, "set `NAME=VALUE`, or pass on NAME from here; repeatable")
	f.StringArrayVar((*[]string)(&o.job.Secrets), "secret", nil, "give the job your secret of this `name` as a variable; repeatable")
	f.StringVar(&o.job.Image, "image", "", "run the command in this OCI image: `HOST/REPOSITORY:TAG`")
	f.StringArrayVar((*[]string)(&o.job.Mounts), "mount", nil, "show a path of the nodes in the image: `SOURCE:TARGET`, or with :ro; repeatable")
	f.StringVarP(&o.job.Dir, "dir", "D", "", "working `directory` on the nodes")
	f.StringVar(&o.job.Log, "log", "", "append the output to this `file` on the nodes: %j is the job, %n the rank, %a the index")
	f.StringArrayVar(&o.labels, "label", nil, "attach `NAME=VALUE`; repeatable")
	f.StringVar(&o.job.Work, "work", "", "simulated job: ends after this `span` at full speed")
	f.StringVar(&o.job.Period, "period", "", "simulated job: the `span` of one cycle")
	f.Float64Var(&o.job.Duty, "duty", 0, "simulated job: compute's `part` of the cycle")
	f.StringVar(&o.key, "key", "", "idempotency key: submitting with it again returns the same job")
	f.StringVar(&o.user, "user", "", "submit for someone else (operators only)")
	f.BoolVarP(&o.wait, "wait", "W", false, "wait for the job to end, and fail if it does")
	f.BoolVar(&o.parsable, "parsable", false, "print only the job's id, or an array's FIRST-LAST")
}

func (o *submitFlags) submit(ctx context.Context, s *session) error {
	job, err := o.read(s.cmd, s.args)
	if err != nil {
		return InputError{err}
	}
	if err := job.refuseBatchScript(); err != nil {
		return InputError{err}
	}
	request, err := job.request()
	if err != nil {
		return InputError{err}
	}
	if err := s.setBegin(ctx, request, job.Begin); err != nil {
		return err
	}
	key := cmp.Or(o.key, strings.ToLower(rand.Text()))
	request.IdempotencyKey, request.User = key, o.user
	response, err := s.Submit(ctx, request)
	if client.Unknown(err) {
		return fmt.Errorf("%w; to settle it without making a second job, run the same command with --key %s", err, key)
	} else if err != nil {
		return err
	}
	ids := idRange{response.GetId(), response.GetId() + uint64(max(1, len(request.GetArray()))) - 1}
	what := when(len(request.GetArray()) > 0, "array %d, as ", ids.first) + "job" + when(ids.last > ids.first, "s") + " " + ids.String()
	switch {
	case s.json && o.wait: // the ended job is the one document
	case o.parsable:
		err = s.report(response, "%v", ids)
	case response.GetDuplicate() && o.key != "":
		err = s.report(response, "%s was already submitted with this key", what)
	default:
		err = s.report(response, "submitted %s", what)
	}
	if err == nil && o.wait {
		err = s.await(ctx, []idRange{ids})
	}
	if err == nil || errors.Is(err, ErrJobFailed) {
		return err
	}
	return fmt.Errorf("%w; submitted %s all the same, which the same command with --key %s would not submit again", err, what, key)
}

// read lays the flags over the file.
func (o *submitFlags) read(cmd *cobra.Command, args []string) (*jobFile, error) {
	var job jobFile
	files, words := splitAtDash(cmd, args)
	if len(files) == 1 {
		var err error
		if job, err = readJobFile(files[0], cmd.InOrStdin()); err != nil {
			return nil, err
		}
	}
	given := cmd.Flags().Changed
	override(&job.GPUs, o.job.GPUs, given("gpus"))
	override(&job.Name, o.job.Name, given("name"))
	override(&job.Time, o.job.Time, given("time"))
	override(&job.Priority, o.job.Priority, given("priority"))
	override(&job.Retries, o.job.Retries, given("retries"))
	override(&job.Spares, o.job.Spares, given("spares"))
	override(&job.Array, o.job.Array, given("array"))
	override(&job.After, o.job.After, given("after"))
	override(&job.Begin, o.job.Begin, given("begin"))
	override(&job.Hold, o.job.Hold, given("hold"))
	override(&job.Nodes, o.job.Nodes, given("nodes"))
	override(&job.Split, o.job.Split, given("split"))
	override(&job.Model, o.job.Model, given("model"))
	override(&job.CPUs, o.job.CPUs, given("cpus"))
	override(&job.Mem, o.job.Mem, given("mem"))
	override(&job.NodeList, o.job.NodeList, given("nodelist"))
	override(&job.Exclude, o.job.Exclude, given("exclude"))
	override(&job.Within, o.job.Within, given("within"))
	override(&job.Segment, o.job.Segment, given("segment"))
	override(&job.PowerPriority, o.job.PowerPriority, given("power-priority"))
	override(&job.Project, o.job.Project, given("project"))
	override(&job.Protected, o.job.Protected, given("protected"))
	override(&job.PowerLevel, o.job.PowerLevel, given("power-level"))
	override(&job.Preemptible, o.job.Preemptible, given("preemptible"))
	override(&job.Grace, o.job.Grace, given("grace"))
	override(&job.RequeueAfter, o.job.RequeueAfter, given("requeue-after"))
	override(&job.StallAfter, o.job.StallAfter, given("stall-after"))
	override(&job.Signal, o.job.Signal, given("signal"))
	override(&job.OnLimit, o.job.OnLimit, given("on-limit"))
	override(&job.MPI, o.job.MPI, given("mpi"))
	override(&job.Image, o.job.Image, given("image"))
	override(&job.Mounts, o.job.Mounts, given("mount"))
	override(&job.Secrets, o.job.Secrets, given("secret"))
	override(&job.Dir, o.job.Dir, given("dir"))
	override(&job.Log, o.job.Log, given("log"))
	override(&job.Work, o.job.Work, given("work"))
	override(&job.Period, o.job.Period, given("period"))
	override(&job.Duty, o.job.Duty, given("duty"))
	override(&job.Command, words, len(words) > 0)
	for _, pair := range o.env {
		name, value, set := strings.Cut(pair, "=")
		if !set {
			if value, set = os.LookupEnv(name); !set {
				return nil, fmt.Errorf("--env: %q is not set here; give NAME=VALUE", name)
			}
		}
		put((*map[string]string)(&job.Env), name, value)
	}
	if err := putLabels((*map[string]string)(&job.Labels), o.labels); err != nil {
		return nil, err
	}
	if job.Name == "" && len(files) == 1 && files[0] != "-" {
		job.Name = strings.TrimSuffix(filepath.Base(files[0]), filepath.Ext(files[0]))
	}
	return &job, nil
}

func splitAtDash(cmd *cobra.Command, args []string) (before, after []string) {
	if dash := cmd.ArgsLenAtDash(); dash >= 0 {
		return args[:dash], args[dash:]
	}
	return args, nil
}

func override[T any](into *T, value T, given bool) {
	if given {
		*into = value
	}
}

func put(pairs *map[string]string, name, value string) {
	if *pairs == nil {
		*pairs = map[string]string{}
	}
	(*pairs)[name] = value
}

func putLabels(labels *map[string]string, pairs []string) error {
	given := map[string]string{}
	for _, pair := range pairs {
		name, value, set := strings.Cut(pair, "=")
		if !set {
			return fmt.Errorf("--label: %q is not NAME=VALUE", pair)
		}
		if earlier, twice := given[name]; twice && earlier != value {
			return fmt.Errorf("--label: %q is given as both %q and %q, and a job has one value for each label", name, earlier, value)
		}
		given[name] = value
		put(labels, name, value)
	}
	return nil
}
