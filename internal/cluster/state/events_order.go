package state

import (
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"splay/internal/base/site"
	"splay/internal/cluster/events"
	"splay/internal/power/curtail"
	"splay/internal/power/wiring"
)

// An order's event is not made from what the order says, but from the settings that it can change, read before
// and after it. So a repeat, a refusal or an order that changes nothing leaves none, and each value is the true one.

// dispatchOnRecord carries out a command, and records what it has changed if it is an order.
func (s *State) dispatchOnRecord(c *Command) Result {
	if s.beginsRecording(c) {
		s.beginRecording(c.At)
	}
	if !s.head.Recording.On {
		return s.dispatchInTurn(c)
	}
	e, read := s.settingsOf(c)
	before := read()
	hurries := s.hurries(c)
	result := s.dispatchInTurn(c)
	if result.Refusal != nil {
		return result
	}
	if hurries {
		s.head.Book.Hurry()
	}
	if !result.Duplicate {
		s.head.Recording.Latest = c.At
	}
	if e.Kind != 0 && e.Compare(before, read()) {
		s.record(c, e)
	}
	return result
}

// settingsOf returns the event of an order, and a function that reads all that the order can change.
// The event has no kind if the command is no order, or is one on a node or a job: see recordNode and recordJobs.
func (s *State) settingsOf(c *Command) (events.Event, func() events.Settings) {
	switch {
	case c.SetCap != nil:
		e := events.Event{Kind: events.CapSet, Subject: feederName(c.SetCap.Feeder), Reason: c.SetCap.Reason}
		return e, func() events.Settings { return s.capSettings(c.SetCap.Feeder) }
	case c.ConfirmCap != nil:
		return events.Event{Kind: events.CapConfirmed}, func() events.Settings { return setting("power_held", &s.head.Book.Held) }
	case c.ReleaseQueue != nil:
		return events.Event{Kind: events.QueueReleased}, func() events.Settings { return setting("queue_held", &s.head.QueueHeld) }
	case c.SetOutageCap != nil:
		return events.Event{Kind: events.OutageCapSet}, func() events.Settings { return setting("cap_w", s.head.Book.OutageCap) }
	case c.ClockStep != nil:
		return events.Event{Kind: events.ClockStepped}, s.clockSettings
	case c.SetLeast != nil:
		return events.Event{Kind: events.LeastSet}, func() events.Settings { return setting("level", &s.head.Least) }
	case c.SetSwing != nil:
		return events.Event{Kind: events.SwingSet}, s.swingSettings
	case c.SetWiring != nil:
		same := sameRacks(s.head.Wiring.Racks, c.SetWiring.Racks)
		return events.Event{Kind: events.WiringSet}, func() events.Settings { return s.wiringSettings(same) }
	case len(c.LowerLimits) > 0:
		return events.Event{Kind: events.LimitSet}, s.limitSettings
	case c.Sources != nil:
		return events.Event{Kind: events.SourcesReported}, func() events.Settings { return s.sourceSettings(c.Sources) }
	case c.Curtail != nil && len(c.Curtail.Intervals) == 0 && s.version >= V4:
		e := events.Event{Kind: events.CurtailmentEnded, Subject: s.unendedWithKey(c.At, c.Curtail.Key), Reason: c.Curtail.Reason}
		return e, s.curtailmentSettings(c.At)
	case c.Curtail != nil:
		return events.Event{Kind: events.Curtailed, Reason: c.Curtail.Reason}, s.curtailmentSettings(c.At)
	case c.EndCurtailment != nil:
		return events.Event{Kind: events.CurtailmentEnded, Subject: strconv.FormatUint(c.EndCurtailment.ID, 10)}, s.curtailmentSettings(c.At)
	}
	return s.accessSettingsOf(c)
}

// unendedWithKey lists the ids of an order's curtailments that have yet to end.
func (s *State) unendedWithKey(at site.Time, key string) string {
	var ids []string
	for _, c := range s.head.Curtailments {
		if c.Key == key && c.Course.Until > at {
			ids = append(ids, strconv.FormatUint(c.ID, 10))
		}
	}
	return strings.Join(ids, ",")
}

// accessSettingsOf is settingsOf for the orders on who may do what.
func (s *State) accessSettingsOf(c *Command) (events.Event, func() events.Settings) {
	switch {
	case c.SetQuota != nil:
		return events.Event{Kind: events.QuotaSet, User: c.SetQuota.User}, func() events.Settings { return s.quotaSettings(c.SetQuota.User) }
	case c.SetProject != nil:
		return events.Event{Kind: events.ProjectSet, Subject: c.SetProject.Name}, func() events.Settings { return s.projectSettings(c.SetProject.Name) }
	case c.SetPrivacy != nil:
		return events.Event{Kind: events.PrivacySet}, func() events.Settings { return setting("private", &s.head.Private) }
	case c.SetDefaultProject != nil:
		user := c.SetDefaultProject.User
		return events.Event{Kind: events.DefaultProjectSet, User: user}, func() events.Settings { return setting("project", s.User(user).Project) }
	case c.SetSecret != nil:
		return s.secretSettings(c.SetSecret)
	case c.IssueToken != nil:
		id := c.IssueToken.ID
		return events.Event{Kind: events.TokenIssued, Subject: id, User: c.IssueToken.Name}, func() events.Settings { return s.tokenSettings(id) }
	case c.SetProvider != nil:
		return events.Event{Kind: events.ProviderSet}, func() events.Settings { return providerSettings(s.head.Provider) }
	case c.FreeNames != nil:
		return c.FreeNames.settings(s)
	case c.RenewSignIn != nil:
		return c.RenewSignIn.settings(s)
	case c.RevokeToken != nil:
		id := c.RevokeToken.ID
		return events.Event{Kind: events.TokenRevoked, Subject: id, User: s.Token(id).Name}, func() events.Settings { return s.tokenSettings(id) }
	case c.SetAllocator != nil:
		id := c.SetAllocator.ID
		return events.Event{Kind: events.AllocatorSet, Subject: fmt.Sprint(id)}, func() events.Settings { return setting("address", s.head.Allocators[id]) }
	}
	return events.Event{}, func() events.Settings { return nil }
}

func setting(field string, value any) (all events.Settings) {
	all.Add("", field, value)
	return all
}

func feederName(feeder *site.FeederID) string {
	if feeder == nil {
		return ""
	}
	return fmt.Sprint(*feeder)
}

func (s *State) capSettings(feeder *site.FeederID) events.Settings {
	standing := s.standingCap(feeder)
	all := setting("cap_w", standing.Ordered%NoCap)
	all.AddSurge("", "surge", standing.Rated)
	return all
}

func (s *State) swingSettings() (all events.Settings) {
	swing, contract := &s.head.Swing, &s.head.Contract
	all.Add("", "budget_w", swing.Budget)
	all.Add("", "ballast", new(!swing.NoBallast))
	all.Add("", "ready", &swing.Ready)
	all.Add("", "second_alert_w", swing.Second)
	all.Add("", "band_low_hz", swing.Band.LowHz)
	all.Add("", "band_high_hz", swing.Band.HighHz)
	all.Add("", "band_alert_w", swing.Band.Limit)
	all.Add("", "sealing", map[Sealing]string{SealAuto: "auto", SealAlways: "always", SealNever: "never"}[contract.Sealing])
	all.Add("", "sealed", &contract.Sealed)
	for _, limit := range contract.Limits {
		of := limit.Window.String()
		if limit.ToHz != 0 {
			of = fmt.Sprintf("%g-%gHz/%v", limit.FromHz, limit.ToHz, limit.Window)
		}
		all.Add(of, "limit_w", limit.Watts)
	}
	return all
}

// sameRacks returns the names of the racks that two wirings have alike, which need not be read.
func sameRacks(old, next []Rack) map[string]bool {
	byName := make(map[string]*Rack, len(old))
	for i := range old {
		byName[old[i].Name] = &old[i]
	}
	same := make(map[string]bool, len(next))
	for i := range next {
		same[next[i].Name] = reflect.DeepEqual(byName[next[i].Name], &next[i])
	}
	return same
}

func (s *State) wiringSettings(skipped map[string]bool) (all events.Settings) {
	w := &s.head.Wiring
	for i := range w.Limits {
		all.Add(w.Limits[i].Name, "listed", true)
		addSupply(&all, w.Limits[i].Name, &w.Limits[i].Supply)
	}
	for _, loss := range w.Survive {
		all.Add(strings.Join(loss, "+"), "survive", true)
	}
	for i := range w.Racks {
		rack := &w.Racks[i]
		if skipped[rack.Name] {
			continue
		}
		all.Add(rack.Name, "nodes", rack.Nodes)
		all.Add(rack.Name, "feeder", &rack.Feeder)
		all.Add(rack.Name, "node_peak_w", rack.NodePeak)
		all.Add(rack.Name, "nvlink", rack.NVLink)
		all.Add(rack.Name, "leaf", rack.Leaf)
		addSupply(&all, rack.Name, &rack.Supply)
	}
	w.addStore(&all)
	return append(all, s.limitSettings()...)
}

func addSupply(all *events.Settings, of string, supply *wiring.Supply) {
	all.Add(of, "limit_w", supply.Hard)
	all.Add(of, "other_w", supply.Other)
	all.Add(of, "other_least_w", supply.OtherLeast)
	all.Add(of, "meter_s", supply.Meter)
	all.AddSurge(of, "surge", supply.Surge)
	all.AddSurge(of, "overload", supply.Overload)
	all.Add(of, "source", supply.From)
	var cords []string
	for _, cord := range supply.Cords {
		cords = append(cords, fmt.Sprint(cord.To, ":", cord.Weight))
	}
	all.Add(of, "cords", strings.Join(cords, " "))
}

// limitSettings leaves out the steps of a curtailment's ramp, which follow from its order.
func (s *State) limitSettings() (all events.Settings) {
	for _, lowered := range s.head.Division.Lowered {
		if lowered.Cause == ByOperator {
			all.Add(lowered.Name, "cap_w", lowered.Watts)
		}
	}
	return all
}

func (s *State) sourceSettings(c *Sources) (all events.Settings) {
	for _, name := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(c.Down, c.Sound)))) {
		condition := "sound"
		if _, down := slices.BinarySearch(s.head.Division.Down, name); down {
			condition = "down"
		}
		all.Add(name, "state", condition)
	}
	return all
}

// curtailmentSettings reads the curtailments that are not over at a time, and any that are added. The rest may be forgotten at any order.
func (s *State) curtailmentSettings(at site.Time) func() events.Settings {
	over := map[uint64]bool{}
	for _, c := range s.head.Curtailments {
		over[c.ID] = c.Course.Until.Add(c.Course.Up) < at && c.Course.Until < at
	}
	return func() (all events.Settings) {
		for _, c := range s.head.Curtailments {
			if over[c.ID] {
				continue
			}
			of := fmt.Sprint("#", c.ID)
			all.Add(of, "target_w", &c.Course.Watts)
			if c.Scope.OnFeeder {
				all.Add(of, "feeder", &c.Scope.Feeder)
			}
			all.Add(of, "limit", c.Scope.Limit)
			all.Add(of, "start", c.Course.By)
			if c.Course.Until < curtail.Forever {
				all.Add(of, "end", c.Course.Until)
			}
			all.Add(of, "ramp_down_s", c.Course.Down)
			all.Add(of, "ramp_up_s", c.Course.Up)
		}
		return all
	}
}

func (s *State) quotaSettings(user string) (all events.Settings) {
	quota := s.head.Quota
	if user != "" {
		quota = s.User(user).Quota
	}
	if quota.Accelerators != nil && *quota.Accelerators == NoQuota {
		all.Add("", "gpus", "any")
	} else {
		all.Add("", "gpus", quota.Accelerators)
	}
	all.Add("", "priority", quota.Priority)
	all.Add("", "power_priority", quota.PowerPriority)
	all.Add("", "protected", quota.Protected)
	return all
}

func (s *State) projectSettings(name string) (all events.Settings) {
	project := s.Project(name)
	all.Add("", "exists", new(project != nil))
	if project != nil {
		all.Add("", "everyone", project.Everyone)
		addTerms(&all, project.Guarantee)
		for _, user := range project.Users {
			all.Add(user, "may_charge", true)
		}
	}
	return all
}

func (s *State) tokenSettings(id string) (all events.Settings) {
	token := s.Token(id)
	all.Add("", "role", token.Role)
	all.Add("", "expires", token.Expires)
	all.Add("", "revoked", token.Revoked)
	for _, project := range token.Projects {
		all.Add(project, "member", true)
	}
	return all
}
