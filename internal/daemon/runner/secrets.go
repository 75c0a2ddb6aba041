package runner

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"time"

	"splay/internal/daemon/clock"
)

// shortestMasked is the least length of a secret that is kept out of the output. To mask a shorter one would garble
// every line, and show it all the same.
const shortestMasked = 4

// freshSecrets returns the job's secrets for a task that is now ready. It asks for them again if
// a pull or a prolog has taken a while, so that the command does not get one that was deleted meanwhile.
func (t *task) freshSecrets(ctx context.Context, spec Spec) (map[string]string, error) {
	const fresh = 500 * time.Millisecond
	if len(spec.SecretNames) == 0 || clock.Now().Sub(spec.answered) < fresh {
		return spec.Secrets, nil
	}
	again, _, err := t.prepare(ctx)
	return again.Secrets, err
}

// addSecrets gives the command the job's secrets as variables.
func (l *launch) addSecrets(spec Spec) error {
	for _, name := range spec.SecretNames {
		value, found := spec.Secrets[name]
		if !found {
			return fmt.Errorf("user %s no longer has the secret %s, or the cluster's key cannot read it; set it with `splay secrets set`", spec.User, name)
		}
		l.Env[name] = value
	}
	l.Secrets = maps.Clone(spec.Secrets)
	maps.DeleteFunc(l.Secrets, func(_, value string) bool { return len(value) < shortestMasked })
	return nil
}

// copyMasked is [copyOutput], with each secret's name in place of its value.
func copyMasked(log io.Writer, output *os.File, secrets map[string]string) {
	if len(secrets) == 0 {
		copyOutput(log, output)
		return
	}
	m := newMasker(log, secrets)
	copyOutput(m, output)
	m.flush()
}

// masker writes to a log that never fails. A value may be cut in two by the pipe, so it holds back an end that may begin one.
type masker struct {
	log   io.Writer
	masks []mask // the longest value first, since one may begin with another
	held  []byte
}

type mask struct{ value, instead []byte }

func newMasker(log io.Writer, secrets map[string]string) *masker {
	m := &masker{log: log}
	for _, name := range slices.Sorted(maps.Keys(secrets)) {
		m.masks = append(m.masks, mask{[]byte(secrets[name]), fmt.Appendf(nil, "[secret %s]", name)})
	}
	slices.SortStableFunc(m.masks, func(a, b mask) int { return len(b.value) - len(a.value) })
	return m
}

func (m *masker) Write(data []byte) (int, error) {
	m.held = append(m.held, data...)
	m.pass(false)
	return len(data), nil
}

func (m *masker) flush() { m.pass(true) }

// pass writes what is held, up to where a value may begin that more output would complete.
func (m *masker) pass(last bool) {
	out, rest := make([]byte, 0, len(m.held)), m.held
	for len(rest) > 0 {
		i := slices.IndexFunc(m.masks, func(k mask) bool {
			return k.value[0] == rest[0] && (bytes.HasPrefix(rest, k.value) || !last && bytes.HasPrefix(k.value, rest))
		})
		if i < 0 {
			out = append(out, rest[0])
			rest = rest[1:]
			continue
		}
		if len(rest) < len(m.masks[i].value) {
			break
		}
		out = append(out, m.masks[i].instead...)
		rest = rest[len(m.masks[i].value):]
	}
	m.held = append(m.held[:0], rest...)
	if len(out) > 0 {
		_, _ = m.log.Write(out)
	}
}
