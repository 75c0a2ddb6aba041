package api

import (
	"cmp"
	"context"
	"strings"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// The invariant: a secret's value leaves a controller only for a node that is about to start a task of its user's which needs it.
// A registry's login also goes to a spare of such a job, which is about to pull its image.

// maxSecretBytes bounds one value. A cloud's key file for a registry has about 3 KiB.
const maxSecretBytes = 32 << 10

// ownerOfSecrets returns the user whom a call is about.
func ownerOfSecrets(ctx context.Context, named string) (string, error) {
	who := callerOf(ctx)
	if named != "" && named != who.Name && who.Role != auth.Operator {
		return "", denied("only an operator may manage someone else's secrets")
	}
	return cmp.Or(named, who.Name), nil
}

func (s *service) SetSecret(ctx context.Context, q *pb.SetSecretRequest) (*pb.SetSecretResponse, error) {
	user, err := ownerOfSecrets(ctx, q.GetUser())
	if err != nil {
		return nil, err
	}
	order := &state.SetSecret{User: user, Name: q.GetName()}
	switch value := q.GetValue(); {
	case q.GetDelete() && value != "":
		return nil, invalid("delete: a secret cannot be both deleted and set")
	case q.GetDelete():
	case value == "":
		return nil, invalid("value: is empty")
	case len(value) > maxSecretBytes:
		return nil, invalid("value: has %d bytes; the limit is %d", len(value), maxSecretBytes)
	case strings.ContainsRune(value, 0):
		return nil, invalid("value: has a NUL, which no variable can hold; encode it, as with base64")
	case site.PlacementVariable(order.Name):
		return nil, invalid("name: splay sets %s for each task", order.Name)
	case strings.HasPrefix(order.Name, site.LoginPrefix) && !strings.Contains(value, ":"):
		return nil, invalid("value: a registry's login is USER:PASSWORD")
	default:
		order.Sealed = s.keys.Load().SealSecret(user, order.Name, value)
	}
	_, err = s.propose(ctx, state.Command{SetSecret: order})
	return &pb.SetSecretResponse{}, err
}

func (s *service) ListSecrets(ctx context.Context, q *pb.ListSecretsRequest) (*pb.ListSecretsResponse, error) {
	user, err := ownerOfSecrets(ctx, q.GetUser())
	if err != nil {
		return nil, err
	}
	v, err := s.read(ctx, q.GetConsistency())
	if err != nil {
		return nil, err
	}
	return &pb.ListSecretsResponse{Freshness: v.freshness, Secrets: each(v.State.User(user).Secrets, func(secret state.Secret) *pb.Secret {
		return &pb.Secret{Name: secret.Name, Set: date(secret.Set)}
	})}, nil
}

// giveSecrets adds a job's secrets and its registry's login to the answer for one of its nodes. It leaves
// out one that has been deleted or cannot be read, and the node then fails the task with that cause.
func (s *service) giveSecrets(replicated *state.State, job *state.Job, response *pb.GetTaskResponse) {
	response.Secrets = map[string]string{}
	for _, name := range job.Secrets {
		if value, err := s.openSecret(replicated, job.User, name); err == nil {
			response.Secrets[name] = value
		}
	}
	response.RegistryLogin = s.registryLogin(replicated, job)
}

func (s *service) openSecret(replicated *state.State, user, name string) (string, error) {
	owner := replicated.User(user)
	secret, _ := owner.Secret(name)
	return s.keys.Load().OpenSecret(user, name, secret.Sealed)
}

// registryLogin returns the user's for a job's image. With "", a node pulls as anybody can.
func (s *service) registryLogin(replicated *state.State, job *state.Job) (login string) {
	if image, err := site.ParseImage(job.Image); job.Image != "" && err == nil {
		login, _ = s.openSecret(replicated, job.User, site.LoginPrefix+image.Registry)
	}
	return login
}
