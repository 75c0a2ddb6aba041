package events

import "strings"

// Kind is what sort of thing an event is.
type Kind uint8

// The kinds. Their numbers are stored, so a new one goes last.
const (
	CapSet Kind = iota + 1
	CapConfirmed
	OutageCapSet
	LeastSet
	SwingSet
	WiringSet
	LimitSet
	SourcesReported
	Curtailed
	CurtailmentEnded
	QuotaSet
	ProjectSet
	DefaultProjectSet
	TokenIssued
	TokenRevoked
	QueueReleased
	ControllerSet
	AllocatorSet
	StepDownAsked
	DiskTrusted
	FleetLocked
	FleetStalled
	Restored
	Upgraded
	Elected
	Leaderless
	NodesOut
	NodeEnrolled
	NodeChanged
	NodeDrained
	NodeResumed
	NodeRevoked
	NodeRemoved
	NodeDeclaredOff
	NodeLockedOut
	NodeUnlocked
	NodeFenced
	NodeSetAside
	NodeReturned
	AgentStopped
	AgentResumed
	NodeSilent
	NodeHeard
	LeaseLapsed
	CardFailed
	CardRecovered
	JobSubmitted
	JobAdopted
	JobStarted
	JobHeld
	JobReleased
	JobCancelled
	JobRequeued
	JobDone
	JobFailed
	JobEnded
	KeysTaken
	ClockStepped
	JobHung
	JobResumed
	JobSignalled
	JobRequeueAsked
	SecretSet
	ProviderSet
	TokenRightsChanged
	JobUpdated
	PrivacySet
	JobEntered
	NamesFreed
)

// Severity is how much attention an event deserves.
type Severity uint8

// The severities.
const (
	Info Severity = iota + 1
	Notice
	Warning
)

type traits uint8

const (
	order      traits = 1 << iota // an operator or automation asks for it
	siteWide                      // it concerns the whole site, so a chart of the draw shows it
	private                       // only operators may see it
	signed                        // anyone may see who asked for it, as other calls tell them
	impersonal                    // its sentence does not begin with who did it
)

// kinds gives each kind its name, and the sentence that [Event.Text] fills in.
var kinds = [...]struct {
	name     string
	severity Severity
	traits   traits
	sentence string
}{
	CapSet:             {"cap.set", Notice, order | siteWide | signed, "changed {cap}"},
	CapConfirmed:       {"cap.confirmed", Notice, order | siteWide | signed, "confirmed the caps after a restore"},
	OutageCapSet:       {"cap.outage", Notice, order | siteWide, "changed the outage cap"},
	LeastSet:           {"cap.least", Notice, order | siteWide, "changed the least level"},
	SwingSet:           {"swing.set", Notice, order | siteWide, "changed the policy on the swing"},
	WiringSet:          {"wiring.set", Notice, order | siteWide, "changed the wiring"},
	LimitSet:           {"wiring.limit", Notice, order | siteWide, "changed a named limit"},
	SourcesReported:    {"wiring.sources", Warning, order | siteWide, "reported a change of the sources"},
	Curtailed:          {"curtailment.ordered", Notice, order | siteWide | signed, "ordered a curtailment"},
	CurtailmentEnded:   {"curtailment.ended", Notice, order | siteWide | signed, "ended curtailment {subject}"},
	QuotaSet:           {"quota.set", Notice, order, "changed {quota}"},
	ProjectSet:         {"project.set", Notice, order, "changed project {subject}"},
	DefaultProjectSet:  {"project.default", Notice, order, "changed the default project of {user}"},
	PrivacySet:         {"project.privacy", Notice, order, "changed what users see of other projects"},
	SecretSet:          {"secret.set", Notice, order | private, "changed secret {subject} of {user}"},
	TokenIssued:        {"token.created", Notice, order | private, "created token {subject} for {user}"},
	TokenRevoked:       {"token.revoked", Notice, order | private, "revoked token {subject}"},
	TokenRightsChanged: {"token.changed", Notice, order | private | impersonal, "the provider's groups changed the rights of token {subject} for {user}"},
	ProviderSet:        {"token.provider", Notice, order | private, "changed the sign-in provider"},
	NamesFreed:         {"token.freed", Notice, order | private, "freed names for the next sign-in"},
	QueueReleased:      {"queue.released", Notice, order | siteWide, "released the queue after a restore"},
	ControllerSet:      {"controller.set", Notice, order | siteWide, "{membership} controller {subject}"},
	AllocatorSet:       {"allocator.set", Notice, order | siteWide, "{membership} allocator {subject}"},
	StepDownAsked:      {"controller.step-down", Notice, order | siteWide, "asked controller {subject} to hand on the lead"},
	DiskTrusted:        {"controller.trusted", Notice, order | siteWide, "vouched for the disk of controller {subject}"},
	FleetLocked:        {"simulation.lock", Notice, order | siteWide, "threw the simulated fleet into step"},
	FleetStalled:       {"simulation.stall", Notice, order | siteWide, "stalled the simulated fleet"},
	Restored:           {"cluster.restored", Warning, order | siteWide | impersonal, "the cluster was restored from a backup"},
	ClockStepped:       {"cluster.clock-stepped", Warning, order | siteWide | impersonal, "the site's clock stepped, or may have, as the controllers restarted"},
	Upgraded:           {"cluster.upgraded", Notice, order | siteWide | impersonal, "the cluster's upgrade ended"},
	Elected:            {"election", Notice, siteWide | impersonal, "controller {subject} is the leader of term {count}"},
	Leaderless:         {"outage.controllers", Warning, siteWide | impersonal, "there was no leader for up to {span}"},
	NodesOut:           {"outage.nodes", Warning, siteWide | impersonal, "{count} nodes lost their leases together"},
	NodeEnrolled:       {"node.enrolled", Info, impersonal, "{nodes} enrolled"},
	NodeChanged:        {"node.changed", Info, impersonal, "{nodes} reported a change"},
	NodeDrained:        {"node.drained", Notice, order, "drained {nodes}"},
	NodeResumed:        {"node.resumed", Notice, order, "resumed {nodes}"},
	NodeRevoked:        {"node.revoked", Notice, order, "revoked {nodes}"},
	NodeRemoved:        {"node.removed", Notice, order, "removed {nodes}"},
	NodeDeclaredOff:    {"node.off", Notice, order, "declared {nodes} to be powered off"},
	NodeLockedOut:      {"node.locked-out", Notice, order, "locked {nodes} out"},
	NodeUnlocked:       {"node.unlocked", Notice, order, "unlocked {nodes}"},
	NodeFenced:         {"node.fenced", Warning, 0, "powered {nodes} off"},
	NodeSetAside:       {"node.set-aside", Warning, 0, "set {nodes} aside"},
	NodeReturned:       {"node.returned", Info, 0, "let {nodes} take jobs again"},
	AgentStopped:       {"node.agent-stopped", Info, impersonal, "the agent of {nodes} stopped"},
	AgentResumed:       {"node.agent-started", Info, impersonal, "the agent of {nodes} started again"},
	NodeSilent:         {"node.silent", Warning, impersonal, "{nodes} fell silent"},
	NodeHeard:          {"node.heard", Info, impersonal, "{nodes} came back"},
	LeaseLapsed:        {"node.lapsed", Warning, impersonal, "the lease of {nodes} lapsed"},
	CardFailed:         {"card.failed", Warning, impersonal, "{cards} of {nodes} went out of service"},
	CardRecovered:      {"card.recovered", Info, impersonal, "{cards} of {nodes} came back into service"},
	JobSubmitted:       {"job.submitted", Info, signed, "submitted {job}"},
	JobAdopted:         {"job.adopted", Info, impersonal, "{job} was adopted with {gpus} on {nodes}"},
	JobStarted:         {"job.started", Info, impersonal, "{job} began attempt {attempt} with {gpus} on {nodes}"},
	JobUpdated:         {"job.updated", Info, signed, "updated {job}"},
	JobHeld:            {"job.held", Info, 0, "held {job}"},
	JobReleased:        {"job.released", Info, 0, "released {job}"},
	JobCancelled:       {"job.cancelled", Info, signed, "cancelled {job}"},
	JobRequeued:        {"job.requeued", Notice, impersonal, "{job} went back to the queue"},
	JobHung:            {"job.hung", Warning, impersonal, "{job} has hung: no rank has computed for {span}{first}"},
	JobResumed:         {"job.resumed", Notice, impersonal, "{job} computes again after {span}"},
	JobSignalled:       {"job.signalled", Info, signed, "signalled {job}"},
	JobEntered:         {"job.entered", Info, private, "entered {job} on {nodes}"},
	JobRequeueAsked:    {"job.requeue-asked", Info, signed, "asked to requeue {job}"},
	JobDone:            {"job.done", Info, impersonal, "{job} succeeded"},
	JobFailed:          {"job.failed", Notice, impersonal, "{job} failed"},
	JobEnded:           {"job.ended", Info, impersonal, "{job} ended"},
	KeysTaken:          {"controller.keys", Notice, order | private | impersonal, "controller {subject} took up a new key file"},
}

func (k Kind) has(t traits) bool { return kinds[k].traits&t != 0 }

// Known reports whether k is one of the kinds.
func (k Kind) Known() bool { return k > 0 && int(k) < len(kinds) }

func (k Kind) String() string { return kinds[k].name }

// Severity returns that of the kind's events.
func (k Kind) Severity() Severity { return kinds[k].severity }

// SiteWide reports whether the kind concerns the whole site.
func (k Kind) SiteWide() bool { return k.has(siteWide) }

// Private reports whether only operators may see the kind's events.
func (k Kind) Private() bool { return k.has(private) }

// Signed reports whether anyone who may see an event of this kind may also see who asked for it.
func (k Kind) Signed() bool { return k.has(signed) }

// Group returns the part of the kind's name before its dot.
func (k Kind) Group() string {
	group, _, _ := strings.Cut(k.String(), ".")
	return group
}

// Kinds returns all the kinds.
func Kinds() (all []Kind) {
	for k := CapSet; k.Known(); k++ {
		all = append(all, k)
	}
	return all
}
