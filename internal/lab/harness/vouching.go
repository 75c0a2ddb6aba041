package harness

import (
	"context"
	"net"
	"slices"
	"strconv"

	"golang.org/x/time/rate"

	"splay/internal/daemon/agentd"
	"splay/internal/lab/liveplant"
	"splay/internal/lab/scenario"
	"splay/internal/power/wire"
)

const (
	// handshakesPerSecond keeps the TLS handshakes of a process's new tasks and witnesses to a few hundredths of one processor.
	handshakesPerSecond = 25
	// A witness takes two sockets and a check-in, so a large site has one in every few nodes: at least enoughWitnesses, and
	// at least one node in sparsestWitnesses. That is six for each seat on the panels of a job that has a quarter of the site.
	enoughWitnesses   = 32
	sparsestWitnesses = 32
)

// Vouching says which nodes are witnesses, and which played tasks ask them.
type Vouching struct {
	// Host is where the other machines reach this one.
	Host string
	// Every is how many nodes there are for each witness.
	Every int
	// Sizes has the accelerators of each job that consents to witnesses. A task shows no more of its job.
	Sizes []uint32
}

// NewVouching returns the Vouching of a machine's part of a site with these jobs, or nil if no job consents to witnesses.
func NewVouching(host string, nodes int, jobs []scenario.Job) *Vouching {
	var sizes []uint32
	for i := range jobs {
		if spec := jobs[i].Spec(); spec.Term() > 0 {
			sizes = append(sizes, uint32(spec.Accelerators))
		}
	}
	if sizes == nil {
		return nil
	}
	slices.Sort(sizes)
	return &Vouching{Host: host, Every: min(max(nodes/enoughWitnesses, 1), sparsestWitnesses), Sizes: slices.Compact(sizes)}
}

func (v *Vouching) serve(ctx context.Context, guest *agentd.Guest, node int, plant *liveplant.Client, handshakes *rate.Limiter) error {
	part := agentd.Vouching{Handshakes: handshakes, Extend: plant.Jobs(node).Extend}
	part.MayConsent = func(task *wire.Task) bool { return slices.Contains(v.Sizes, task.Size) }
	if node%v.Every == 0 {
		orders, err := net.Listen("tcp", v.listenAddress())
		if err != nil {
			return err
		}
		part.Orders = orders
		part.Address = net.JoinHostPort(v.Host, strconv.Itoa(orders.Addr().(*net.TCPAddr).Port))
	}
	return guest.ServeVouched(ctx, part)
}

// listenAddress keeps a site on one machine off the network. A machine's name may lead elsewhere on that machine than on the others.
func (v *Vouching) listenAddress() string {
	if net.ParseIP(v.Host).IsLoopback() {
		return net.JoinHostPort(v.Host, "0")
	}
	return ":0"
}
