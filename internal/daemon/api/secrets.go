package api

import (
	"cmp"
	"context"
	"fmt"
	"slices"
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
		return &pb.Secret{Name: secret.Name, Set: date(secret.Set), Lost: s.isLost(user, secret)}
	})}, nil
}

// giveSecrets adds a job's secrets and its registry's login to the answer for one of its nodes. It leaves
// out one that has been deleted or cannot be read, and the node then fails the task with that cause.
func (s *service) giveSecrets(replicated *state.State, job *state.Job, response *pb.GetTaskResponse) {
	response.Secrets = map[string]string{}
	for _, name := range job.Secrets {
		if value, err := s.openSecret(replicated, job, name); err == nil {
			response.Secrets[name] = value
		}
	}
	response.RegistryLogin = s.registryLogin(replicated, job)
}

func (s *service) openSecret(replicated *state.State, job *state.Job, name string) (string, error) {
	return s.keys.Load().OpenSecret(job.User, name, replicated.SealedSecret(job, name))
}

// isLost reports whether a secret was encrypted under a key that the cluster no longer has, as after a rotation that was given up.
func (s *service) isLost(user string, secret state.Secret) bool {
	_, err := s.keys.Load().OpenSecret(user, secret.Name, secret.Sealed)
	return err != nil
}

// checkLostSecrets refuses a new job that needs a secret which is lost. A repeat of a submission that was taken is not refused.
func (s *service) checkLostSecrets(replicated *state.State, submit *state.Submit) *state.Refusal {
	spec := &submit.Spec
	names := spec.Secrets
	if image, err := site.ParseImage(spec.Image); spec.Image != "" && err == nil {
		names = append(slices.Clip(names), site.LoginPrefix+image.Registry)
	}
	for _, name := range names {
		secret, found := replicated.User(spec.User).Secret(name)
		if found && s.isLost(spec.User, secret) && replicated.JobByKey(spec.User, submit.Key) == nil {
			const why = "secrets: %s was encrypted under a key that the cluster no longer has; set it again with `splay secrets set`"
			return &state.Refusal{Code: state.Forbidden, Reason: fmt.Sprintf(why, name)}
		}
	}
	return nil
}

// registryLogin returns the user's for a job's image. With "", a node pulls as anybody can.
func (s *service) registryLogin(replicated *state.State, job *state.Job) (login string) {
	if image, err := site.ParseImage(job.Image); job.Image != "" && err == nil {
		login, _ = s.openSecret(replicated, job, site.LoginPrefix+image.Registry)
	}
	return login
}
