package api_test

import (
	"testing"

	"connectrpc.com/connect/v2"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
)

func TestNoTokenIsMadeForANameWhoseIDIsTaken(t *testing.T) {
	operator := start(t).Client(auth.Founder)
	create := func(name string) error {
		return errOf(operator.CreateToken(t.Context(), &pb.CreateTokenRequest{Name: name, Role: "user"}))
	}
	for range 2 {
		if err := create("user13295"); err != nil {
			t.Fatal(err)
		}
	}
	refused(t, create("user13986"), connect.CodeFailedPrecondition, "user13295")
}
