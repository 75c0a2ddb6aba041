package scenario

import (
	"time"

	"splay/internal/base/site"
)

// Stage is what a scenario's events happen to: a simulation, a live site or a model.
type Stage interface {
	// SetCap has the operator order a cap.
	SetCap(watts site.Watts)
	// Curtail has the operator order the curtailment that is an event, by its place in the list.
	Curtail(event int)
	// SetNetwork replaces the conditions on every link.
	SetNetwork(conditions Network)
	// Cancel cancels those of a group's jobs that have been submitted.
	Cancel(group string)
	// Lock throws a group's jobs into step, and Stall keeps their exchanges from ending. The group "" is all jobs.
	Lock(group string, clusters int)
	Stall(group string, until time.Duration)
	// Break stops the progress of a running job. It returns the node of the rank that the fault picks,
	// or false if it picks none, as when the job is not running. It takes no node's power.
	Break(fault JobFault) (node int, picked bool)
	// Leader returns the latest leader, at which a fault may be aimed.
	Leader() site.ControllerID
	// Strike imposes a fault. Faults may overlap.
	Strike(fault Fault) (undo func())
}

// Fault is an event that befalls processes or hardware, and those that it hits.
type Fault struct {
	*Event
	Controllers []site.ControllerID
	Nodes       []int // in rising order
}

// Player does a scenario's events to a stage.
type Player struct {
	scenario *Scenario
	stage    Stage
	undo     map[int]func() // by event
}

// Play returns a Player, to which the caller hands each of [Scenario.Steps] at its time.
func (s *Scenario) Play(stage Stage) *Player {
	return &Player{scenario: s, stage: stage, undo: map[int]func(){}}
}

// Take does one step.
func (p *Player) Take(step Step) {
	switch s, e := p.scenario, &p.scenario.Events[step.Event]; {
	case e.Do == SetCap:
		_, watts := s.Conditions(step.At)
		p.stage.SetCap(site.Watts(watts))
	case e.Do == Curtail:
		p.stage.Curtail(step.Event)
	case e.Do == SetNetwork || e.Do == SetTelemetryLag:
		conditions, _ := s.Conditions(step.At)
		p.stage.SetNetwork(conditions)
	case e.Do == LoseSource: // The meter and the building both go by [Scenario.Lost].
	case e.Do == LoseStore || e.Do == MuteStore: // They act by [Scenario.WorkingUnits] and [Scenario.StoreMuted].
	case step.Undo:
		if undo := p.undo[step.Event]; undo != nil {
			undo()
		}
	case e.Do == Cancel:
		p.stage.Cancel(e.Group)
	case e.Do == Lock:
		p.stage.Lock(e.Group, e.Clusters)
	case e.Do == Stall:
		p.stage.Stall(e.Group, Seconds(e.AtS+e.ForS))
	case e.Do.HitsJob():
		node, picked := p.stage.Break(JobFault{Do: e.Do, Group: e.Group, Pick: s.Rand("target", step.Event).Uint32()})
		if picked && e.Do == LoseNode {
			cut := &Event{AtS: e.AtS, Do: PowerOff, ForS: e.ForS, Target: Target{Nodes, 1}}
			p.undo[step.Event] = p.stage.Strike(Fault{Event: cut, Nodes: []int{node}})
		}
	default:
		p.undo[step.Event] = p.stage.Strike(Fault{e, s.TargetControllers(step.Event, p.stage.Leader()), s.TargetNodes(step.Event)})
	}
}
