package agentd

import (
	"cmp"
	"log/slog"
	"time"

	"splay/internal/base/mono"
	"splay/internal/daemon/datagram"
)

// A node that nobody serves says why, first after explainAfter and then every explainEvery.
const (
	explainAfter = 5 * time.Second
	explainEvery = time.Minute
)

// answers explains, in the log, a node that goes on asking in vain.
type answers struct {
	explain   mono.Time // 0 if every request so far has been followed by a reply
	explained bool
	refusal   string
}

func (a *answers) sent(now mono.Time) {
	switch {
	case a.explain == 0:
		a.explain = now.Add(explainAfter)
	case now >= a.explain:
		slog.Error("this node gets no lease, and has only its allocation", "why", cmp.Or(a.refusal,
			"no controller answers: they are down, overloaded or out of reach by UDP, or cannot open its requests, which their logs would say"))
		a.explain, a.explained = now.Add(explainEvery), true
	}
}

func (a *answers) got(body *datagram.ReplyBody) {
	if body.Reply == nil {
		a.refusal = cmp.Or(body.Refusal, a.refusal)
		return
	}
	if a.explained {
		slog.Info("the controllers answer this node again")
	}
	*a = answers{}
}
