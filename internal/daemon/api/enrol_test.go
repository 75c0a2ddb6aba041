package api_test

import (
	"testing"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
	"splay/test/openbug"
)

func TestAnEnrolTokenCannotMakeUpANode(t *testing.T) {
	s := start(t)
	before := must(s.Client(auth.Founder).GetSite(t.Context(), &pb.GetSiteRequest{Consistency: strict}))
	spare := before.GetCapW() - before.GetFloorsW()
	_, err := s.Client(auth.NewClaims(auth.Enroller, "racks")).Enrol(t.Context(), &pb.EnrolRequest{
		Name: "made-up", Address: "controller.invalid:7610", Secret: "0123456789abcdef", Hardware: &pb.Hardware{Gpus: 1, PeakW: spare, FloorW: spare},
	})
	openbug.Expect(t, "an enrol token can make up nodes", err == nil, "a node that does not exist holds %.0f W, and a host of its own choosing", spare)
}
