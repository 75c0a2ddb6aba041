package scenario

import (
	"cmp"
	"errors"
	"slices"
	"time"
)

// Action is what an event does.
type Action string

// The actions.
const (
	SetCap          Action = "set_cap"
	Curtail         Action = "curtail"
	SetTelemetryLag Action = "set_telemetry_lag"
	SetNetwork      Action = "set_network"
	Cancel          Action = "cancel"
	Lock            Action = "lock"
	Stall           Action = "stall"
	Kill            Action = "kill"
	Pause           Action = "pause"
	Isolate         Action = "isolate"
	StallDisk       Action = "stall_disk"
	Wipe            Action = "wipe"
	Rollback        Action = "rollback"
	PowerOff        Action = "power_off"
	LoseSource      Action = "lose_source"
	BadSensor       Action = "bad_sensor"
	FreezeMeter     Action = "freeze_meter"
	ResetLimits     Action = "reset_limits"
	HangCard        Action = "hang_card"
	LoseCard        Action = "lose_card"
	DeafenCard      Action = "deafen_card"
	Crash           Action = "crash"
	Hang            Action = "hang"
	LoseNode        Action = "lose_node"
	LoseStore       Action = "lose_store"
	MuteStore       Action = "mute_store"
)

// HitsOneCard reports whether the action is a fault of one card on each of its nodes.
func (a Action) HitsOneCard() bool { return a == HangCard || a == LoseCard || a == DeafenCard }

// Severs reports whether an isolation stops a message, given which of its ends are among the targets.
// The targets reach only each other. Unless it is one way, they hear only each other too.
func Severs(fromTarget, toTarget, oneWay bool) bool {
	return fromTarget != toTarget && (fromTarget || !oneWay)
}

// Event is something that happens during a run. Only the fields that its
// action takes are set.
type Event struct {
	AtS  float64 `json:"at_s"`
	Do   Action  `json:"do"`
	ForS float64 `json:"for_s,omitzero"` // 0: never undone

	CapW     float64  `json:"cap_w,omitzero"`
	RampS    float64  `json:"ramp_s,omitzero"`
	NoticeS  float64  `json:"notice_s,omitzero"`
	LagMS    *float64 `json:"lag_ms,omitzero"`
	DelayMS  *float64 `json:"delay_ms,omitzero"`
	JitterMS *float64 `json:"jitter_ms,omitzero"`
	Loss     *float64 `json:"loss,omitzero"`
	Group    string   `json:"group,omitzero"`
	Clusters int      `json:"clusters,omitzero"`
	Target   Target   `json:"target,omitzero"`
	OneWay   bool     `json:"one_way,omitzero"`
	Source   *int     `json:"source,omitzero"`
	Units    int      `json:"units,omitzero"` // 0: one
}

// TargetKind is the word with which a target begins.
type TargetKind string

// The kinds of target.
const (
	Leader      TargetKind = "leader"
	Follower    TargetKind = "follower"
	Allocator   TargetKind = "allocator" // the first, of a run that has any
	Controllers TargetKind = "controllers"
	Nodes       TargetKind = "nodes"
	Feeder      TargetKind = "feeder"
)

// Target is whom a fault hits. N is the number after the colon.
type Target struct {
	Kind TargetKind
	N    int
}

// HitsNodes reports whether the target is made of nodes.
func (t Target) HitsNodes() bool { return t.Kind == Nodes || t.Kind == Feeder }

// ControllerCount returns how many controllers or allocators the target hits.
func (t Target) ControllerCount() int {
	switch t.Kind {
	case Leader, Follower, Allocator:
		return 1
	case Controllers:
		return t.N
	default:
		return 0
	}
}

// CheckAllocators refuses a run with no allocators if an event is to hit one.
func (s *Scenario) CheckAllocators(allocators int) error {
	if allocators == 0 && slices.ContainsFunc(s.Events, func(e Event) bool { return e.Target.Kind == Allocator }) {
		return errors.New("an event hits an allocator, but the run has none: give --allocators")
	}
	return nil
}

// Ordered returns when the event is set off. That is its time, less the notice of a curtailment.
func (e *Event) Ordered() time.Duration { return Seconds(max(e.AtS-e.NoticeS, 0)) }

// Step is an event, or its undoing.
type Step struct {
	At    time.Duration
	Event int // index into Scenario.Events
	Undo  bool
}

// Steps returns what happens before the run ends, in order.
func (s *Scenario) Steps() []Step {
	var undone, done []Step
	for i, e := range s.Events {
		done = append(done, Step{At: e.Ordered(), Event: i})
		if e.ForS > 0 && e.Do != Curtail {
			undone = append(undone, Step{At: Seconds(e.AtS + e.ForS), Event: i, Undo: true})
		}
	}
	steps := slices.DeleteFunc(append(undone, done...), func(step Step) bool { return step.At >= s.Duration() })
	slices.SortStableFunc(steps, func(a, b Step) int { return cmp.Compare(a.At, b.At) })
	return steps
}

// Conditions returns the network and the ordered cap at an instant: the file's,
// as changed by the events that have begun and are not undone.
func (s *Scenario) Conditions(at time.Duration) (network Network, capW float64) {
	network, capW = s.Network, s.Site.CapW
	for _, step := range s.Steps() {
		e := &s.Events[step.Event]
		if step.Undo || step.At > at || e.ForS > 0 && Seconds(e.AtS+e.ForS) <= at {
			continue
		}
		if e.Do == SetCap {
			capW = e.CapW
		}
		network.TelemetryLagMS = *cmp.Or(e.LagMS, &network.TelemetryLagMS)
		network.DelayMS = *cmp.Or(e.DelayMS, &network.DelayMS)
		network.JitterMS = *cmp.Or(e.JitterMS, &network.JitterMS)
		network.Loss = *cmp.Or(e.Loss, &network.Loss)
	}
	return network, capW
}
