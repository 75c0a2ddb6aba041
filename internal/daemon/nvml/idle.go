package nvml

import (
	"encoding/json"
	"errors"
	"math"
	"path/filepath"
	"slices"
	"time"

	"gonum.org/v1/gonum/stat"

	"splay/internal/base/durable"
	"splay/internal/base/site"
	"splay/internal/power/sense"
)

// idleFile, in an agent's directory, has the [Idle] with which the node was enrolled.
const idleFile = "idle.json"

// A card's idle draw is the median of idleReadings, which are as far apart as its sensor's new ones.
const (
	idleReadings = 3
	idleGap      = 100 * time.Millisecond
)

// idleDrift is the part by which two measurements of one node's floor may differ. It is a guess.
const idleDrift = 0.1

// Idle is what a node's cards draw with no work. It is zero if none of them was idle.
type Idle struct {
	Mean site.Watts `json:"mean_w"`
	Most site.Watts `json:"most_w"`
}

var errNotIdle = errors.New("the accelerator is not idle")

// MeasureIdle reads those of the survey's cards that have no work. It changes nothing about them.
func (s *Survey) MeasureIdle(node Node) Idle {
	draws, errs := each(node.Count(), func(accelerator int) (float64, error) {
		if err := s.Errors[accelerator]; err != nil {
			return 0, err
		}
		return s.idleDraw(node, accelerator)
	})
	var idle []float64
	for i, watts := range draws {
		if errs[i] == nil {
			idle = append(idle, watts)
		}
	}
	if len(idle) == 0 {
		return Idle{}
	}
	return Idle{Mean: site.Watts(math.Round(stat.Mean(idle, nil))), Most: site.Watts(math.Ceil(slices.Max(idle)))}
}

// idleDraw takes a card for idle if the driver lists no process on it, and no limit is what holds its draw down.
// A card that idles over its limit may set the throttle flag too, and only the list tells that from work.
// A high draw is refused in any case, since the site's own smoothing keeps one up after a job.
func (s *Survey) idleDraw(node Node, accelerator int) (float64, error) {
	limit, err := node.Limit(accelerator)
	if err != nil {
		return 0, err
	}
	var draws [idleReadings]float64
	for i := range draws {
		if i > 0 {
			time.Sleep(idleGap)
		}
		pids, unlisted := node.Processes(accelerator)
		reading := node.Read(accelerator)
		held := reading.Limited && (unlisted != nil || reading.Watts <= (1+lowestOvershoot)*float64(limit))
		if len(pids) > 0 || held || !(reading.Watts > 0) || sense.Busy(reading.Watts, &s.Hardware) {
			return 0, errNotIdle
		}
		draws[i] = reading.Watts
	}
	slices.Sort(draws[:])
	return draws[idleReadings/2], nil
}

// heldReadings is how many a card gets to come down in. NVML's mean is over a second.
const heldReadings = 15

// MeasureHeld stands in for [Survey.MeasureIdle] where every card has work. It holds two at their lowest limit for a moment, and
// then gives them back the limits that they had. The result is zero unless both stay over the limit by more than they may overshoot.
func (s *Survey) MeasureHeld(node Node, own *OwnLimits) Idle {
	limits, err := own.Each(node, s) // they are then on record, should this process die
	var held []int
	for accelerator, limit := range limits {
		if limit > 0 && len(held) < 2 { // one alone may be ignoring its limit
			held = append(held, accelerator)
		}
	}
	if err != nil || len(held) == 0 {
		return Idle{}
	}
	draws, errs := each(len(held), func(i int) (float64, error) { return s.heldDraw(node, held[i]) })
	if errors.Join(errs...) != nil || sense.Busy(slices.Min(draws), &s.Hardware) {
		return Idle{}
	}
	watts := site.Watts(math.Ceil(slices.Min(draws)))
	return Idle{Mean: watts, Most: watts}
}

// heldDraw returns 0 for a card that comes down to its lowest limit.
func (s *Survey) heldDraw(node Node, accelerator int) (watts float64, err error) {
	before, err := node.Limit(accelerator)
	if err != nil {
		return 0, err
	}
	over := func() bool {
		watts = node.Read(accelerator).Watts
		return watts > (1+lowestOvershoot)*float64(s.Lowest)
	}
	if !over() {
		return 0, nil
	}
	if err := node.SetLimit(accelerator, s.Lowest); err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, node.SetLimit(accelerator, before)) }()
	for range heldReadings {
		time.Sleep(idleGap)
		if !over() {
			return 0, nil
		}
	}
	if limit, err := node.Limit(accelerator); err != nil || limit != s.Lowest {
		return 0, errNotIdle
	}
	return watts, nil
}

// Over returns hardware with this idle draw, and a floor that covers it.
func (i Idle) Over(hardware site.Hardware) site.Hardware {
	if i != (Idle{}) {
		hardware.Floor = sense.FloorCovering(float64(i.Most), &hardware)
		hardware.Idle = min(i.Mean, hardware.Floor)
	}
	return hardware
}

// TakeIdle gives the survey its cards' idle draw. The floor that this calls for is then known for splay's
// when it is found on a card, and not taken for a limit of the site's, though the agent's directory is new.
func (s *Survey) TakeIdle(idle Idle) {
	measured := idle.Over(s.Hardware)
	if measured.Floor > s.Hardware.Floor {
		for i := range s.Cards {
			s.Cards[i].idleFloor = measured.Floor
		}
	}
	s.Hardware = measured
}

// Record keeps the idle draw in an agent's directory.
func (i Idle) Record(dir string) error {
	data, err := json.Marshal(i)
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(dir, idleFile), data, 0o600)
}

// RecordedIdle returns what [Idle.Record] has kept, or zero.
func RecordedIdle(dir string) (idle Idle, _ error) {
	if err := durable.ReadObject(filepath.Join(dir, idleFile), &idle); err != nil {
		return Idle{}, err
	}
	return idle, nil
}
