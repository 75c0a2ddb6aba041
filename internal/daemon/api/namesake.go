package api

import (
	"context"
	"slices"

	"connectrpc.com/connect/v2"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
)

// checkNamesake refuses a new user whose jobs would run under the id of a known user's. A node refuses
// the second of two such users that it meets, but on different nodes they could read each other's files.
func (s *service) checkNamesake(ctx context.Context, name string) error {
	now, err := s.read(ctx, pb.Consistency_CONSISTENCY_STRICT)
	if err != nil {
		return err
	}
	names := []string{auth.Founder.Name}
	for token := range now.State.Tokens("") {
		names = append(names, token.Name)
	}
	for user := range now.State.Users("") {
		names = append(names, user.Name)
	}
	if slices.Contains(names, name) {
		return nil
	}
	id := auth.PrivateID(name)
	if i := slices.IndexFunc(names, func(other string) bool { return auth.PrivateID(other) == id }); i >= 0 {
		return connect.Errorf(connect.CodeFailedPrecondition, "name: the jobs of %s would run under the same id as those of %s; choose another name", name, names[i])
	}
	return nil
}
