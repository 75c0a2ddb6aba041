package client

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	pb "splay/api/splayv1"
)

func TestAClientTakesUpItsNewTokenAndAuthority(t *testing.T) {
	dir := t.TempDir()
	rotated := must(must(must(cluster.Add()).Use()).Drop())
	controller := fake{behave: func(ctx context.Context) error {
		if info, _ := connect.CallInfoForServerContext(ctx); info.RequestHeader().Get("Authorization") != "Bearer new" {
			return connect.NewError(connect.CodeUnauthenticated, "an old token")
		}
		return nil
	}}
	profile := Profile{
		Controllers: []string{controller.start(t, rotated)},
		CAFile:      write(t, filepath.Join(dir, "ca.pem"), string(cluster.CA())), TokenFile: write(t, filepath.Join(dir, "token"), "old"),
	}
	c := must(New(must(profile.Config())))
	defer c.Close()
	for _, step := range []struct {
		file, text string
		works      bool
	}{{profile.CAFile, string(rotated.CA()), false}, {profile.TokenFile, "new\n", true}, {profile.TokenFile, "", true}} {
		write(t, step.file, step.text)
		c.pool.follower.read = time.Time{}
		if _, err := c.GetJob(t.Context(), &pb.GetJobRequest{}); (err == nil) != step.works {
			t.Errorf("with %.10q in %s: %v", step.text, filepath.Base(step.file), err)
		}
	}
}

func TestACallOutlastsTheReplacementOfItsToken(t *testing.T) {
	dir := t.TempDir()
	token := write(t, filepath.Join(dir, "token"), "old")
	controller := fake{behave: func(ctx context.Context) error {
		if info, _ := connect.CallInfoForServerContext(ctx); info.RequestHeader().Get("Authorization") != "Bearer new" {
			write(t, token, "new")
			return connect.NewError(connect.CodeUnauthenticated, "the sign-in has ended")
		}
		return nil
	}}
	profile := Profile{Controllers: []string{controller.start(t, cluster)}, CAFile: write(t, filepath.Join(dir, "ca.pem"), string(cluster.CA())), TokenFile: token}
	c := must(New(must(profile.Config())))
	defer c.Close()
	if _, err := c.GetJob(t.Context(), &pb.GetJobRequest{}); err != nil {
		t.Error(err)
	}
}
