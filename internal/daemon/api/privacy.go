package api

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
	"splay/internal/cluster/controller"
	"splay/internal/cluster/events"
	"splay/internal/cluster/state"
)

// The invariant of this file is that on a private site
//
//	No answer tells a confined caller the name, the user, the project or the usage of a job outside the caller's own projects.
//
// The site's totals are open to all, and so are jobs' ids, which say nothing of whose they are.
//
// The state and the leader write their texts for an operator. So each job's reason, each event and each node passes
// through a [sight] on its way into an answer.

// sight is what one caller may see of one state.
type sight struct {
	caller
	replicated *state.State
	// confined says that the caller sees only their own jobs and their projects'.
	confined bool
}

// sightOf returns the caller's. A viewer's token is for those who watch the whole site, unless it names projects.
func sightOf(ctx context.Context, replicated *state.State) sight {
	who := callerOf(ctx)
	siteWide := who.Role == auth.Operator || who.Role == auth.Scheduler || who.Role == auth.Node || who.Role == auth.Viewer && len(who.Projects) == 0
	return sight{who, replicated, replicated.Private() && !siteWide}
}

// seesUser reports whether the caller may see what is one user's across all projects, such as a quota.
func (s sight) seesUser(name string) bool { return !s.confined || name == s.Name }

func (s sight) seesProject(name string) bool {
	return !s.confined || slices.Contains(s.Projects, name) || s.replicated.Project(name).Admits(s.Name)
}

// sees reports whether the caller may see what a user has run in a project.
func (s sight) sees(user, project string) bool { return s.seesUser(user) || s.seesProject(project) }

func (s sight) seesJob(job *state.Job) bool { return s.sees(job.User, job.Project) }

// events returns what the caller may see of an event: all of it, nothing, or some parts.
//
// A job's event goes by the job's record, since the job may have moved to another project. Once that is forgotten, only
// its user sees the event. One about several jobs is cut into the runs of those that the caller sees.
func (s sight) events(e *events.Event) []*events.Event {
	switch {
	case !s.confined:
	case e.Kind == events.NodeSetAside: // Its reason may name users, or quote a script that ran for one.
		plain := *e
		plain.Reason = ""
		return []*events.Event{&plain}
	case e.Kind == events.ProjectSet && !s.seesProject(e.Subject):
		return nil
	case e.User == "" && e.Job == 0 || s.seesUser(e.User):
	default:
		return s.eventsOfJobs(e)
	}
	return []*events.Event{e}
}

func (s sight) eventsOfJobs(e *events.Event) (runs []*events.Event) {
	for id := e.Job; id <= max(e.Job, e.LastJob); id++ {
		job := s.replicated.Job(id)
		if job == nil || !s.seesJob(job) {
			continue
		}
		if n := len(runs); n > 0 && max(runs[n-1].Job, runs[n-1].LastJob) == id-1 {
			runs[n-1].LastJob = id
			continue
		}
		run := *e
		run.Job, run.LastJob = id, 0
		run.Changes = each(e.Changes, s.change)
		runs = append(runs, &run)
	}
	return runs
}

// change withholds the name of a project that a job has moved from or to.
func (s sight) change(c events.Change) events.Change {
	for _, name := range []*string{&c.Old, &c.New} {
		if c.Field == state.ProjectSetting && *name != "" && !s.seesProject(*name) {
			*name = "another"
		}
	}
	return c
}

// job describes a job that the caller sees.
func (s sight) job(job *state.Job, news controller.JobNews) *pb.Job {
	m := jobOf(job, news)
	m.Reason = s.reason(job, m.GetReason())
	return m
}

// reason returns what the caller may be told of why a job that they see waits, or has failed in the queue.
// A quota is its user's own, and counts what the user holds in every project.
func (s sight) reason(job *state.Job, text string) string {
	topic, _, _ := strings.Cut(text, ":") // docs/reference/waiting.md lists these
	switch {
	case !s.seesUser(job.User) && topic == "quota":
		return "quota: it waits for room in its user's quota"
	case !s.seesUser(job.User) && state.FailedForQuota(text):
		return topic + ": it is over its user's quota"
	case topic == "project" && job.Project != "" && !s.seesProject(job.Project): // its user has left the project
		return "project: it waits for room under its project's limits"
	}
	return text
}

// node returns a node without the users that it is set aside for, or what its scripts said for their jobs.
func (s sight) node(node *state.Node) *state.Node {
	bar := node.Aside.Bar
	if !s.confined || node.Aside.Until == 0 && bar.Until == 0 {
		return node
	}
	plain := *node
	plain.Aside.Bar = state.Bar{User: s.Name, Reason: "its prolog or epilog failed", Until: bar.Until}
	switch {
	case node.Aside.Until != 0:
		plain.Reason = "set aside, since jobs or their scripts failed on it"
	case bar.User == s.Name:
		plain.Aside.Bar.Reason = bar.Reason
	case !slices.Contains(bar.Earlier, s.Name):
		plain.Reason = cmp.Or(node.Reason, "set aside for other users' jobs alone")
	}
	return &plain
}

// gangs returns how many accelerators each adopted job that the caller sees uses on a node. A gang's name may hold its project's.
func (s sight) gangs(node *state.Node) map[string]int {
	gangs := s.replicated.Gangs(node)
	for _, task := range node.Assignment.Tasks {
		if job := s.replicated.Job(task.Job); !s.seesJob(job) {
			delete(gangs, job.Gang)
		}
	}
	return gangs
}

func hidden(id any) error {
	return denied("job %d is not yours, nor in one of your projects", id)
}

func (s *service) SetPrivacy(ctx context.Context, q *pb.SetPrivacyRequest) (*pb.SetPrivacyResponse, error) {
	_, err := s.propose(ctx, state.Command{SetPrivacy: &state.SetPrivacy{On: q.GetPrivate()}})
	return &pb.SetPrivacyResponse{}, err
}

// withoutUsers leaves out the metrics that have a series for each user.
func withoutUsers(all prometheus.Gatherer) prometheus.Gatherer {
	byUser := func(m *dto.Metric) bool {
		return slices.ContainsFunc(m.GetLabel(), func(label *dto.LabelPair) bool { return label.GetName() == "user" })
	}
	return prometheus.GathererFunc(func() ([]*dto.MetricFamily, error) {
		families, err := all.Gather()
		return slices.DeleteFunc(families, func(f *dto.MetricFamily) bool { return slices.ContainsFunc(f.GetMetric(), byUser) }), err
	})
}
