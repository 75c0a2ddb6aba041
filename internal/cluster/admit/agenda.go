package admit

import (
	"cmp"

	"github.com/tidwall/btree"

	"splay/internal/base/site"
)

// agenda holds jobs that wait for a time. Those that are due leave it user by user, so a user whose
// 800,000 jobs fall due together keeps nobody else's waiting.
type agenda struct {
	// jobs is in order of user and time, and firsts has each user's earliest.
	jobs, firsts *btree.BTreeG[appointment]
	due          rota
}

type appointment struct {
	user *user
	timed
}

func newAgenda() agenda {
	byUser := func(a, b appointment) bool {
		return a.user == b.user && a.less(b.timed) || cmp.Less(a.user.name, b.user.name)
	}
	byTime := func(a, b appointment) bool { return a.less(b.timed) }
	return agenda{jobs: newTree(byUser), firsts: newTree(byTime)}
}

// Len returns the number of jobs.
func (g *agenda) Len() int { return g.jobs.Len() }

// mark enters a job, or with sign -1 takes it out if it is there.
func (g *agenda) mark(u *user, t timed, sign int) {
	if sign < 0 && g.jobs.Len() == 0 {
		return
	}
	was := g.first(u)
	mark(g.jobs, appointment{u, t}, sign)
	replace(g.firsts, &was, g.first(u))
}

// first returns a user's earliest job, or none.
func (g *agenda) first(u *user) (first appointment) {
	g.jobs.Ascend(appointment{u, timed{at: earliest}}, func(next appointment) bool {
		if next.user == u {
			first = next
		}
		return false
	})
	return first
}

// earliest is before any time.
const earliest site.Time = -1 << 63

// takeDue takes out some of the jobs that are due by now, and passes each to take.
func (g *agenda) takeDue(now site.Time, take func(*user, site.JobID)) {
	g.firsts.Scan(func(first appointment) bool {
		if first.at <= now {
			g.due.add(first.user)
		}
		return first.at <= now
	})
	g.due.serve(func(u *user) (spent int, more bool) {
		for first := g.first(u); first.id != 0 && first.at <= now; first = g.first(u) {
			if spent >= turnEffort {
				return spent, true
			}
			g.mark(u, first.timed, -1)
			take(u, first.id)
			spent += 2 * moveEffort
		}
		return spent, false
	})
}
