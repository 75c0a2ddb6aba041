package api

import (
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	pb "splay/api/splayv1"
	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// simulatedPrefix begins the labels in which the state keeps a [pb.Simulated].
const simulatedPrefix = "simulated."

const year = 365 * 24 * 3600

// number is a field, and the range that it must lie in unless it is left at 0.
type number struct {
	name      string
	value     *float64
	low, high float64
}

func (n number) check() error {
	if v := *n.value; v != 0 && !(v >= n.low && v <= n.high) {
		return invalid("%s: %v is not between %v and %v", n.name, v, n.low, strconv.FormatFloat(n.high, 'f', -1, 64))
	}
	return nil
}

func simulatedFields(m *pb.Simulated) []number {
	return []number{
		{simulatedPrefix + "period_s", &m.PeriodS, 0.1, 3600},
		{simulatedPrefix + "duty", &m.Duty, 0.01, 0.99},
		{simulatedPrefix + "work_s", &m.WorkS, 0.001, 100 * year},
	}
}

// specOf checks what the translation could hide. The state checks the rest.
func specOf(m *pb.JobSpec, user string) (state.Spec, error) {
	if m.GetGpus() == 0 && len(m.GetCommand()) == 0 {
		return state.Spec{}, invalid("spec.gpus: must be at least 1, unless the job has a command")
	}
	if _, known := pb.Tier_name[int32(m.GetWithin())]; !known {
		return state.Spec{}, invalid("spec.within: %d is no tier", m.GetWithin())
	}
	for _, name := range slices.Sorted(maps.Keys(m.GetEnv())) {
		if site.PlacementVariable(name) {
			return state.Spec{}, invalid("spec.env: splay sets %s for each task, so leave it out; "+
				"to use another value all the same, begin the command with `env %[1]s=VALUE`", name)
		}
	}
	spec := state.Spec{
		Name: m.GetName(), User: user, Project: m.GetProject(), Priority: m.GetPriority(), Accelerators: int(m.GetGpus()),
		Command: m.GetCommand(), Env: m.GetEnv(), Dir: m.GetDir(), Log: m.GetLog(), Labels: m.GetLabels(),
		TimeLimit: pb.Duration(m.GetTimeLimitS()), Retries: int(m.GetRetries()), Spares: int(m.GetSpares()),
		Shape: state.Even, Nodes: int(m.GetNodes()), Model: m.GetModel(),
		MilliCPUs: int64(math.Round(1000 * m.GetCpus())), MemoryBytes: int64(min(m.GetMemoryBytes(), math.MaxInt64)),
		Preemptible: m.GetPreemptible(), Protected: m.GetProtected(), Grace: pb.Duration(m.GetGraceS()), RequeueAfter: pb.Duration(m.GetRequeueAfterS()),
		Reserves: m.GetCpus() != 0 || m.GetMemoryBytes() != 0 || m.GetGpus() == 0,
		NodeList: m.GetNodelist(), Exclude: m.GetExclude(), Within: state.Tier(m.GetWithin()), Segment: int(m.GetSegment()),
	}
	spec.Image, spec.Mounts, spec.Secrets = m.GetImage(), m.GetMounts(), m.GetSecrets()
	spec.MPI = m.GetMpi()
	spec.Idle = pb.Duration(m.GetIdleS())
	if spec.Segment > 0 && spec.Within == state.NoTier {
		spec.Within = state.NVLink
	}
	if m.GetSplit() {
		spec.Shape = state.Split
	}
	if m.GetPowerPriority() != m.GetPriority() {
		spec.PowerPriority = new(m.GetPowerPriority())
	}
	for _, field := range []number{
		{"spec.time_limit_s", &m.TimeLimitS, 0.001, 100 * year},
		{"spec.grace_s", &m.GraceS, 0.001, state.MaxGrace.Seconds()},
		{"spec.requeue_after_s", &m.RequeueAfterS, state.MinRequeueAfter.Seconds(), year},
		{"spec.power_level_w", &m.PowerLevelW, 1, float64(state.MaxPowerLevel)},
		{"spec.idle_s", &m.IdleS, state.MinIdle.Seconds(), year},
		{"spec.cpus", &m.Cpus, state.MinMilliCPUs / 1000.0, 100_000},
	} {
		if err := field.check(); err != nil {
			return spec, err
		}
	}
	spec.PowerLevel = site.Watts(math.Ceil(m.GetPowerLevelW()))
	if err := readConditions(&spec, m); err != nil {
		return spec, err
	}
	if err := readNotice(&spec, m); err != nil {
		return spec, err
	}
	for name := range spec.Labels {
		if strings.HasPrefix(name, simulatedPrefix) {
			return spec, invalid("spec.labels: names that begin with %q are reserved", simulatedPrefix)
		}
	}
	if m.GetSimulated() == nil {
		return spec, nil
	}
	spec.Labels = map[string]string{}
	maps.Copy(spec.Labels, m.GetLabels())
	for _, field := range simulatedFields(m.GetSimulated()) {
		if err := field.check(); err != nil {
			return spec, err
		}
		if *field.value != 0 {
			spec.Labels[field.name] = strconv.FormatFloat(*field.value, 'g', -1, 64)
		}
	}
	return spec, nil
}

// publicSpec is what anyone may see of a job.
func publicSpec(spec *state.Spec) *pb.JobSpec {
	m := &pb.JobSpec{
		Name: spec.Name, Project: spec.Project, Gpus: uint32(spec.Accelerators), Priority: spec.Priority,
		TimeLimitS: spec.TimeLimit.Seconds(), Retries: uint32(spec.Retries), Spares: uint32(spec.Spares),
		Split: spec.Shape != state.Even, Nodes: uint32(spec.Nodes), Model: spec.Model,
		Cpus: float64(spec.MilliCPUs) / 1000, MemoryBytes: uint64(spec.MemoryBytes), PowerPriority: spec.PriorityForWatts(),
		Preemptible: spec.Preemptible, Protected: spec.Protected, GraceS: spec.Grace.Seconds(), RequeueAfterS: spec.RequeueAfter.Seconds(),
		Within: pb.Tier(spec.Within), Segment: uint32(spec.Segment), PowerLevelW: float64(spec.PowerLevel),
	}
	m.Mpi = spec.MPI
	m.IdleS = spec.Idle.Seconds()
	writeNotice(m, spec)
	return m
}

// wholeSpec undoes specOf.
func wholeSpec(spec *state.Spec) *pb.JobSpec {
	m := publicSpec(spec)
	m.Command, m.Env, m.Dir, m.Labels = spec.Command, spec.Env, spec.Dir, maps.Clone(spec.Labels)
	m.Log = spec.Log
	m.Image, m.Mounts, m.Secrets = spec.Image, spec.Mounts, spec.Secrets
	writeConditions(m, spec)
	m.Nodelist, m.Exclude = spec.NodeList, spec.Exclude
	simulated := new(pb.Simulated)
	for _, field := range simulatedFields(simulated) {
		if value, err := strconv.ParseFloat(m.GetLabels()[field.name], 64); err == nil {
			m.Simulated, *field.value = simulated, value
			delete(m.Labels, field.name)
		}
	}
	return m
}

// date reads a site time as Unix nanoseconds. A time that has not come is nil.
func date(t site.Time) *timestamppb.Timestamp {
	if t == 0 {
		return nil
	}
	return instant(t)
}

// instant is date for a time that may be 0.
func instant(t site.Time) *timestamppb.Timestamp { return timestamppb.New(time.Unix(0, int64(t))) }

func indexes(slots site.Slots) []uint32 {
	return each(slices.Collect(slots.All), func(i int) uint32 { return uint32(i) })
}
