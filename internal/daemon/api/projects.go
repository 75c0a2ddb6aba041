package api

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "splay/api/splayv1"
	"splay/internal/cluster/guarantee"
	"splay/internal/cluster/state"
)

func (s *service) SetProject(ctx context.Context, q *pb.SetProjectRequest) (*pb.SetProjectResponse, error) {
	order := &state.SetProject{Name: q.GetName(), Add: q.GetAddUsers(), Remove: q.GetRemoveUsers(), Everyone: q.Everyone, Delete: q.GetDelete()}
	if q.BorrowGpus != nil && q.GetBorrowAny() {
		return nil, invalid("borrow_gpus and borrow_any: only one may be set")
	}
	order.Guarantee = guaranteeChange(q)
	_, err := s.propose(ctx, state.Command{SetProject: order})
	return &pb.SetProjectResponse{}, err
}

// guaranteeChange returns what a request changes of the project's guarantee, or nil.
func guaranteeChange(q *pb.SetProjectRequest) *state.SetGuarantee {
	count := func(n *uint32) *int {
		if n == nil {
			return nil
		}
		return new(int(*n))
	}
	change := state.SetGuarantee{Accelerators: count(q.Gpus), BorrowingLimit: count(q.BorrowGpus), Weight: count(q.Weight), Remove: q.GetRemoveGuarantee()}
	if q.GetBorrowAny() {
		change.BorrowingLimit = new(guarantee.Unlimited)
	}
	if change == (state.SetGuarantee{}) {
		return nil
	}
	return &change
}

func (s *service) SetDefaultProject(ctx context.Context, q *pb.SetDefaultProjectRequest) (*pb.SetDefaultProjectResponse, error) {
	_, err := s.propose(ctx, state.Command{SetDefaultProject: &state.SetDefaultProject{User: q.GetUser(), Project: q.GetProject()}})
	return &pb.SetDefaultProjectResponse{}, err
}

func (s *service) ListProjects(ctx context.Context, q *pb.ListProjectsRequest) (*pb.ListProjectsResponse, error) {
	v, err := s.read(ctx, q.GetConsistency())
	if err != nil {
		return nil, err
	}
	defaults := map[string][]string{}
	for user := range v.State.Users("") {
		defaults[user.Project] = append(defaults[user.Project], user.Name)
	}
	response := &pb.ListProjectsResponse{
		Freshness: v.freshness, Gpus: uint32(v.State.Total().Schedulable()), GuaranteedGpus: uint32(v.State.Ledger().Guaranteed()), Private: v.State.Private(),
	}
	bytes, seen := 0, sightOf(ctx, v.State)
	for project := range v.State.Projects(q.GetPageToken()) {
		if !seen.seesProject(project.Name) {
			continue
		}
		if taken := len(response.Projects); taken == pageSize(q) || bytes >= fullPageBytes {
			response.NextPageToken = response.Projects[taken-1].GetName()
			break
		}
		row := projectOf(project, v.State.Ledger())
		row.DefaultFor = defaults[project.Name]
		response.Projects = append(response.Projects, row)
		bytes += proto.Size(row)
	}
	return response, nil
}

func projectOf(project *state.Project, ledger *guarantee.Ledger) *pb.Project {
	account := guarantee.Account{Use: ledger.UseOf(project.Name)}
	m := &pb.Project{
		Name: project.Name, Users: project.Users, Everyone: project.Everyone, HeldGpus: uint32(account.Held.All), WaitingGpus: uint64(account.Waiting.All),
	}
	if terms := project.Guarantee; terms != nil {
		account.Guaranteed = terms.Accelerators
		m.Guarantee = &pb.Guarantee{Gpus: uint32(terms.Accelerators), Weight: uint32(terms.Weight)}
		if terms.BorrowingLimit != guarantee.Unlimited {
			m.Guarantee.BorrowGpus = new(uint32(terms.BorrowingLimit))
		}
	}
	if ledger.Any() {
		m.BorrowedGpus = uint32(account.Borrowed())
	}
	return m
}

// tokenProject returns the project that the caller's token vouches for in a job that names one, or "".
// For a job that names none, that is the token's project if it has only one.
func (c caller) tokenProject(named string) string {
	switch {
	case slices.Contains(c.Projects, named):
		return named
	case named == "" && len(c.Projects) == 1:
		return c.Projects[0]
	}
	return ""
}
