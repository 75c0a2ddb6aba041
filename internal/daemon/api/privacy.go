package api

import (
	"context"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
	"splay/internal/cluster/events"
	"splay/internal/cluster/state"
)

// The invariant of this file is that on a private site
//
//	No answer tells a confined caller the name, the user, the project or the usage of a job outside the caller's own projects.
//
// The site's totals are open to all, and so are jobs' ids, which say nothing of whose they are.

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

// seesEvent goes by the job's record, since an event does not name its project. Once that is forgotten, only its user sees it.
func (s sight) seesEvent(e *events.Event) bool {
	switch {
	case e.Kind == events.ProjectSet:
		return s.seesProject(e.Subject)
	case e.User == "" && e.Job == 0 || s.seesUser(e.User):
		return true
	}
	job := s.replicated.Job(e.Job)
	return job != nil && s.seesJob(job)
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
