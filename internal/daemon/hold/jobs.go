package hold

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// job is one of Slurm's jobs, or one part of a heterogeneous job.
type job struct {
	// id is its own number, and ref what commands must call it: an array's number would mean all its tasks.
	id, ref string
	// first is the number of its first part, which names its gang.
	first         string
	state, reason string
	restarts      int
	// partitions has one unless the job is pending.
	partitions []string
	qos        string
	priority   int
	started    string // sorts by time
	minutes    int    // its time limit, or 0
	// nodeCount is the least that a pending job needs. The two lists are as in "n[1-3]", or empty.
	nodeCount                int
	nodes, required          string
	batch, requeue, reserved bool
}

// The states of a job that matter here. One that waits at the gate is configuring.
const pending, configuring, running, completing = "PENDING", "CONFIGURING", "RUNNING", "COMPLETING"

// jobs lists the jobs that have not finished. It asks for no field that is a user's own text, which could forge a row.
// While an array has tasks that never started, all its pending tasks share one row, unless a filter picks one out.
func (s Slurm) jobs(ctx context.Context, filters ...string) ([]*job, error) {
	rows, err := s.table(ctx, "squeue", []string{
		"JobID", "JobArrayID", "State", "RestartCnt", "Partition", "QOS", "PriorityLong", "StartTime",
		"NumNodes", "NodeList", "ReqNodes", "BatchFlag", "Requeue", "Reservation", "TimeLimit", "Reason",
	}, filters...)
	if err != nil && forgotten(err) {
		return nil, nil
	}
	jobs := make([]*job, len(rows))
	for i, row := range rows {
		jobs[i] = &job{
			id: row[0], ref: row[1], first: row[0], state: row[2], restarts: number(row[3]), partitions: strings.Split(row[4], ","), qos: row[5],
			priority: number(row[6]), started: row[7], nodeCount: number(row[8]), nodes: given(row[9]), required: given(row[10]),
			batch: row[11] != "0", requeue: row[12] != "0", reserved: given(row[13]) != "", reason: row[15],
		}
		jobs[i].minutes, _ = minutes(row[14])
		if strings.Contains(row[1], "+") {
			jobs[i].first = whole(row[1])
		}
	}
	return jobs, err
}

// job returns the job that has a number, or nil if it has finished.
func (s Slurm) job(ctx context.Context, id string) (*job, error) {
	jobs, err := s.jobs(ctx, "--jobs="+id)
	return numbered(jobs, id), err
}

// requests returns, by number, all that those of some jobs which are pending ask for and that bears on their watts.
func (s Slurm) requests(ctx context.Context, ids []string) (map[string]string, error) {
	columns := []string{ // NumNodes alone would not do, since Slurm 22.05 goes on showing those that a requeued job had
		"JobID", "NumNodes", "MaxNodes", "NumTasks", "NumCPUs", "tres-alloc", "tres-per-job", "tres-per-node",
		"tres-per-socket", "tres-per-task", "Partition", "QOS", "ReqNodes", "Requeue", "TimeLimit",
	}
	requests := map[string]string{}
	for some := range slices.Chunk(ids, mostNames) {
		rows, err := s.table(ctx, "squeue", columns, "--states=PENDING", "--jobs="+strings.Join(some, ","))
		if err != nil && !forgotten(err) {
			return nil, err
		}
		for _, row := range rows {
			requests[row[0]] = strings.Join(row[1:], "|")
		}
	}
	return requests, nil
}

// forgotten reports whether squeue has failed because a filter names a job that Slurm has forgotten.
func forgotten(err error) bool { return strings.Contains(err.Error(), "Invalid job id") }

// numbered returns the one of some jobs that has a number, or nil.
func numbered(jobs []*job, id string) *job {
	if i := slices.IndexFunc(jobs, func(j *job) bool { return j.id == id }); i >= 0 {
		return jobs[i]
	}
	return nil
}

// number reads the number that a text begins with, such as the least of a range.
func number(text string) (n int) {
	_, _ = fmt.Sscanf(text, "%d", &n)
	return n
}

// given returns a field, or "" if that is Slurm's word for none.
func given(field string) string {
	if field == "(null)" {
		return ""
	}
	return field
}

// wantsNodes reports whether only busy nodes, or the jobs ahead of it, keep a job pending.
func (j *job) wantsNodes() bool {
	return j.state == pending && (j.reason == "Resources" || j.reason == "Priority" || strings.HasPrefix(j.reason, "Nodes required"))
}

// placed reports whether a job has nodes, and is not giving them up.
func (j *job) placed() bool { return j.nodes != "" && j.state != pending && j.state != completing }

// inProlog reports whether a job that has its nodes still waits for their prologs.
func (j *job) inProlog() bool { return j.reason == "Prolog" }

// allocation matches what `scontrol --details show job` says that a job has on some of its nodes.
var allocation = regexp.MustCompile(` Nodes=(\w[\w.,\[\]-]*) CPU_IDs=\S* Mem=\d+ GRES=(\S*)`)

// placement returns the accelerators that a job has on each of its nodes. Its name or its comment may
// hold text that looks like more, so only its real nodes count, and such text can never make it smaller.
func (s Slurm) placement(ctx context.Context, j *job) (map[string]int, error) {
	output, err := s(ctx, "scontrol", "--all", "--details", "--oneliner", "show", "job", j.ref)
	if err != nil {
		return nil, err
	}
	own, counts := slices.Sorted(slices.Values(expand(j.nodes, mostNodes))), map[string]int{}
	for _, found := range allocation.FindAllStringSubmatch(output, -1) {
		count := gpusIn(found[2])
		for _, name := range expand(found[1], len(own)) {
			if _, has := slices.BinarySearch(own, name); has {
				counts[name] = max(counts[name], count)
			}
		}
	}
	if len(counts) < max(len(own), 1) {
		return nil, fmt.Errorf("scontrol does not say what it has on each of %.200s", j.nodes)
	}
	maps.DeleteFunc(counts, func(_ string, count int) bool { return count == 0 })
	return counts, nil
}

// field returns one field of a job, by a command of its own. So it may be a user's own text, such as an account.
func (s Slurm) field(ctx context.Context, j *job, format string) (string, error) {
	output, err := s(ctx, "squeue", "--all", "--noheader", format, "--jobs="+j.ref)
	first, _, _ := strings.Cut(output, "\n") // each part of a heterogeneous job has a line
	return given(strings.TrimSpace(first)), err
}

// excluded returns a job's list of excluded nodes. Slurm 22.05 prints it only with --format, and leaves the column of --Format empty.
func (s Slurm) excluded(ctx context.Context, j *job) (string, error) {
	return s.field(ctx, j, "--format=%x")
}

// policy is what orders Slurm's jobs.
type policy struct {
	cluster string
	// priorities are those in splay, by QOS or partition.
	priorities map[string]int32
	partitions map[string]record
	// byPartition says that Slurm preempts by partition, so that a partition's PreemptMode is about its jobs.
	byPartition bool
}

func (s Slurm) policy(ctx context.Context, priorities map[string]int32) (policy, error) {
	p := policy{priorities: priorities}
	config, err := s(ctx, "scontrol", "show", "config")
	if err != nil {
		return p, err
	}
	for line := range strings.Lines(config) {
		switch name, value, _ := strings.Cut(line, "="); strings.TrimSpace(name) {
		case "ClusterName":
			p.cluster = strings.TrimSpace(value)
		case "PreemptType":
			p.byPartition = strings.Contains(value, "partition_prio")
		}
	}
	p.partitions, err = s.show(ctx, "partitions", "PartitionName")
	return p, err
}

// scheduler begins the name of each gang.
func (p *policy) scheduler() string { return "slurm/" + p.cluster + "/" }

// gang names a job's present attempt, as packaging/slurm/splay-note does.
func (p *policy) gang(j *job) string { return p.scheduler() + j.first + "/" + strconv.Itoa(j.restarts) }

// urgency is a job's priority in splay, and then its partition's tier.
type urgency struct {
	priority int32
	tier     int
}

func (a urgency) compare(b urgency) int {
	return cmp.Or(cmp.Compare(a.priority, b.priority), cmp.Compare(a.tier, b.tier))
}

// urgency returns a job's in the best of its partitions. Its QOS counts before its partition.
func (p *policy) urgency(j *job) urgency {
	all := make([]urgency, len(j.partitions))
	for i, name := range j.partitions {
		priority, listed := p.priorities[j.qos]
		if !listed {
			priority = p.priorities[name]
		}
		all[i] = urgency{priority, number(p.partitions[name]["PriorityTier"])}
	}
	return slices.MaxFunc(all, urgency.compare)
}

// ahead orders jobs that have their nodes: the most urgent first, and then as Slurm started them.
func (p *policy) ahead(a, b *job) int {
	return cmp.Or(p.urgency(b).compare(p.urgency(a)), strings.Compare(a.started, b.started), cmp.Compare(b.priority, a.priority),
		cmp.Compare(number(a.ref), number(b.ref)), cmp.Compare(len(a.ref), len(b.ref)), strings.Compare(a.ref, b.ref))
}

// sheddable reports whether the operator and the user both allow a running job to be requeued.
func (p *policy) sheddable(j *job) bool {
	return j.batch && j.requeue && (p.preemptible(j.partitions[0]) || p.urgency(j).priority < 0)
}

// preemptible reports whether Slurm itself could requeue a partition's jobs for others.
// Every partition inherits the cluster's PreemptMode, but nothing preempts the highest tier.
func (p *policy) preemptible(name string) bool {
	own := p.partitions[name]
	if !p.byPartition || !strings.Contains(own["PreemptMode"], "REQUEUE") {
		return false
	}
	for _, other := range p.partitions {
		if number(other["PriorityTier"]) > number(own["PriorityTier"]) {
			return true
		}
	}
	return false
}
