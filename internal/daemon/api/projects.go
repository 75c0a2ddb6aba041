package api

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "splay/api/splayv1"
	"splay/internal/cluster/state"
)

func (s *service) SetProject(ctx context.Context, q *pb.SetProjectRequest) (*pb.SetProjectResponse, error) {
	order := &state.SetProject{Name: q.GetName(), Add: q.GetAddUsers(), Remove: q.GetRemoveUsers(), Everyone: q.Everyone, Delete: q.GetDelete()}
	_, err := s.propose(ctx, state.Command{SetProject: order})
	return &pb.SetProjectResponse{}, err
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
	response, bytes := &pb.ListProjectsResponse{Freshness: v.freshness}, 0
	for project := range v.State.Projects(q.GetPageToken()) {
		if taken := len(response.Projects); taken == pageSize(q) || bytes >= fullPageBytes {
			response.NextPageToken = response.Projects[taken-1].GetName()
			break
		}
		row := &pb.Project{Name: project.Name, Users: project.Users, Everyone: project.Everyone, DefaultFor: defaults[project.Name]}
		response.Projects = append(response.Projects, row)
		bytes += proto.Size(row)
	}
	return response, nil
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
