package agentd

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "splay/api/splayv1"
	"splay/client"
	"splay/internal/base/auth"
	"splay/internal/daemon/translate"
	"splay/internal/power/wire"
)

const (
	// reportEvery is how often the node is compared with what it last reported.
	reportEvery = 250 * time.Millisecond
	// repeatEvery is how often the enrolment is repeated to controllers that have refused it, or that are
	// not all upgraded and so drop part of it.
	repeatEvery = 10 * time.Second
	// certifyEvery is the same for the word that its certificate names its era, or that it can be a witness. It is long, since every node repeats those during an upgrade.
	certifyEvery = 5 * time.Minute
)

// Run implements [agent.Ports], and notes which founding of the cluster the assignment came from.
func (n *node) Run(tasks []wire.Task) {
	if n.setSiteTime != nil && n.agent != nil {
		n.setSiteTime(n.agent.LatestSiteTime(n.clock.Now()))
	}
	n.Tasks.Run(tasks)
	n.hailing.assigned = append(n.hailing.assigned[:0], tasks...)
	n.assignedIn.Store(n.edition.Founding)
}

// reporter keeps the controllers' record of the node true.
type reporter struct {
	machine   *machine
	api       *client.Client
	enrolment *pb.EnrolRequest // as it was last sent

	toldIn    uint64    // the founding that it was sent in
	begunIn   uint64    // the founding that has been told which ranks have begun
	unsettled bool      // the controllers wait for the node's word that it runs nothing of a former founding's
	repeatDue time.Time // zero if all of it is stored

	generation auth.Generation // of the node's credential
	tookEra    bool            // the last answer brought the first credential with an era
	renewAt    time.Time       // zero until the controllers sign with a later key
}

// report enrols the node again whenever the controllers' record may differ from it, until ctx ends.
func (r *reporter) report(ctx context.Context) {
	for r.machine.health.awaitDoubt(ctx, reportEvery) {
		r.tellBegun()
		if !r.due() {
			continue
		}
		if err := persist(ctx, "report on the node", func() error { return r.enrolAgain(ctx) }); err != nil && ctx.Err() == nil {
			slog.Error("the controllers refuse this node's word", "error", err)
		}
		r.api.Close()
	}
}

func (r *reporter) tellBegun() {
	if founding := r.settledIn(); founding != 0 && founding != r.begunIn && r.machine.tellBegun != nil {
		r.machine.tellBegun()
		r.begunIn = founding
	}
}

func (r *reporter) due() bool {
	h, founding := &r.machine.health, r.machine.assignedIn.Load()
	imposed, imposedOn := h.lowestImposed()
	return !slices.Equal(r.enrolment.GetOutOfService(), h.outOfService()) || int(r.enrolment.GetForeignGpus()) != h.foreign.Slots().Count() ||
		!slices.Equal(r.enrolment.GetFloored(), h.floored()) || !slices.Equal(r.enrolment.GetDoubtful(), h.doubtful(r.enrolment.GetHardware().GetGpus())) ||
		r.enrolment.GetImposedLimitW() != imposed || !slices.Equal(r.enrolment.GetImposedOn(), imposedOn) ||
		r.enrolment.GetCertified() != r.machine.certificate.namesEra.Load() || r.enrolment.GetUnjudged() && h.judged.Load() ||
		founding != 0 && founding != r.toldIn || r.renewalDue() ||
		r.unsettled && r.enrolment.GetSettledIn() != r.settledIn() ||
		!r.repeatDue.IsZero() && time.Now().After(r.repeatDue)
}

// settledIn returns the founding that the node has its assignment from, or 0 if it has none or runs other tasks too.
func (r *reporter) settledIn() uint64 {
	founding := r.machine.assignedIn.Load()
	if r.machine.strays != nil && r.machine.strays() {
		return 0
	}
	return founding
}

// enrolAgain tells the controllers what the node is like now.
func (r *reporter) enrolAgain(ctx context.Context) error {
	h, e := &r.machine.health, r.enrolment
	r.toldIn = cmp.Or(r.machine.assignedIn.Load(), r.toldIn)
	e.Unjudged = !h.judged.Load()
	e.Doubtful = h.doubtful(e.GetHardware().GetGpus()) // first, so that a card which goes out of service meanwhile is in either list
	e.OutOfService, e.ForeignGpus, e.SettledIn = h.outOfService(), uint32(h.foreign.Slots().Count()), r.settledIn()
	e.Floored, e.Certified = h.floored(), r.machine.certificate.namesEra.Load()
	e.UngovernedPeakW = float64(r.machine.ungoverned)
	e.ImposedLimitW, e.ImposedOn = h.lowestImposed()
	e.Containment, e.Scripts = r.machine.containment, r.machine.scripts
	e.Witness = r.machine.witness
	stored, err := r.enrol(ctx)
	r.unsettled, r.repeatDue = stored.GetUnsettled(), time.Time{}
	witnessDropped := e.GetWitness() && !stored.GetWitness()
	if r.lacksEra() || witnessDropped {
		r.repeatDue = time.Now().Add(certifyEvery)
	}
	// A restored cluster takes this report to mean that the node has forgotten the old one's allocation.
	if r.unsettled {
		r.machine.renounce()
	}
	if issued := translate.Credential(stored); err == nil && e.GetAddress() != "" && !stored.GetCertified() {
		err, r.repeatDue = r.machine.certificate.offer(issued), time.Now().Add(certifyEvery)
		if !issued.NamesEra() { // Its logs cannot be read from the end of the upgrade until it has a better one.
			r.repeatDue = time.Now().Add(repeatEvery)
		}
	}
	unresumed := e.GetResumes() > max(stored.GetLastStop(), 1)
	if err != nil || unresumed || r.tookEra || r.unsettled || dropped(e, stored) {
		r.repeatDue = time.Now().Add(repeatEvery)
	}
	return err
}

// dropped reports whether the controllers have left out part of an enrolment, as they do until an upgrade has ended.
// Jobs are placed by those parts from that moment on, so they must follow soon.
func dropped(e *pb.EnrolRequest, stored *pb.EnrolResponse) bool {
	return stored.GetPartial() || stored.GetModel() != e.GetModel() || stored.GetImposedLimitW() != e.GetImposedLimitW() ||
		e.GetContainment() != nil && !proto.Equal(e.GetContainment(), stored.GetContainment()) ||
		e.GetResources() != nil && stored.GetResources() == nil ||
		e.GetScripts() != nil && stored.GetScripts() == nil
}
