package client

import (
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	pb "splay/api/splayv1"
)

func TestTextThatIsNotUTF8IsRefusedByItsField(t *testing.T) {
	controller := &fake{behave: works}
	c := dial(t, 10*time.Second, controller.start(t, cluster))
	for want, spec := range map[string]*pb.JobSpec{
		`spec.dir: "/r\xe9sultats" is not`:     {Dir: "/r\xe9sultats"},
		`spec.command[1]: "St\xf6rung" is not`: {Command: []string{"echo", "St\xf6rung"}},
		`spec.env["KEY"] is not`:               {Env: map[string]string{"KEY": "secr\xe9t"}},
		`spec.labels["`:                        {Labels: map[string]string{"\xe9quipe": "a"}},
	} {
		_, err := c.Submit(t.Context(), &pb.SubmitRequest{Spec: spec})
		if Code(err) != connect.CodeInvalidArgument || Unknown(err) || !strings.HasPrefix(err.Error(), want) {
			t.Errorf("want %s, got %v", want, err)
		}
	}
	if _, err := c.Submit(t.Context(), &pb.SubmitRequest{Spec: &pb.JobSpec{Dir: "/résultats"}}); err != nil || len(controller.seen()) != 1 {
		t.Errorf("UTF-8 is answered with %v, and %d requests were sent", err, len(controller.seen()))
	}
}

func TestASecretThatIsNotUTF8IsRefusedUnseen(t *testing.T) {
	c := dial(t, 10*time.Second, (&fake{behave: works}).start(t, cluster))
	_, err := c.SetSecret(t.Context(), &pb.SetSecretRequest{Name: "KEY", Value: "hunter\xe9"})
	if Code(err) != connect.CodeInvalidArgument || !strings.HasPrefix(err.Error(), "value is not valid UTF-8") {
		t.Errorf("got %v", err)
	}
}
