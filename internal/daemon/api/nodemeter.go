package api

import (
	"strings"

	pb "splay/api/splayv1"
	"splay/internal/power/nodemeter"
)

var meterStates = map[nodemeter.State]struct {
	name  pb.MeterState
	fault string
}{
	nodemeter.Starting: {pb.MeterState_METER_STATE_STARTING, ""},
	nodemeter.Sound:    {pb.MeterState_METER_STATE_SOUND, ""},
	nodemeter.Late:     {pb.MeterState_METER_STATE_LATE, "answers late or not at all"},
	nodemeter.Frozen:   {pb.MeterState_METER_STATE_FROZEN, "is frozen at one reading"},
	nodemeter.TooLow:   {pb.MeterState_METER_STATE_LOW, "has read less than the node can be drawing"},
	nodemeter.TooHigh:  {pb.MeterState_METER_STATE_HIGH, "has read more than base_w and the accelerators explain"},
}

// describeMeter adds what a node has said of its own meter.
func describeMeter(node *pb.Node, report nodemeter.Report) {
	state := meterStates[report.State]
	node.Meter, node.UnusedBaseW = state.name, float64(report.Unused)
	if state.fault != "" {
		node.Reason = strings.TrimPrefix(node.GetReason()+"; its meter "+state.fault+", so it is charged its whole base_w", "; ")
	}
}
