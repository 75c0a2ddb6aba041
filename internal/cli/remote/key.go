package remote

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
)

// keyStep is one of the three steps of a rotation.
type keyStep struct {
	name, short string
	// take is given the hosts of the controllers.
	take func(*auth.Cluster, ...string) (*auth.Cluster, error)
	// after is what is left to do, besides copying the key file.
	after string
}

// keySteps has the step that follows each stage.
var keySteps = [...]keyStep{
	auth.Single: {"add", "Add a new key, which is accepted but does not sign yet", (*auth.Cluster).Add, "ca.pem now has both authorities."},
	auth.Added: {
		"use", "Sign with the new key, and go on accepting the old", func(c *auth.Cluster, _ ...string) (*auth.Cluster, error) { return c.Use() },
		"operator.token is new. Nodes will get new credentials by themselves. Give each user a new token and this ca.pem, and revoke the old tokens.",
	},
	auth.InUse: {
		"drop", "Drop the old key, and so end all that it signed", func(c *auth.Cluster, _ ...string) (*auth.Cluster, error) { return c.Drop() },
		"ca.pem now has the new authority alone: give it to all who have the earlier one. Keep this cluster.key safe, since it restores every backup.",
	},
}

func keyCommand() *cobra.Command {
	cmd := view(&cobra.Command{Use: "key", Aliases: []string{"keys"}, Short: "Show who holds which cluster key, or rotate it"},
		func(ctx context.Context, r reading) (*pb.GetKeysResponse, error) {
			return r.GetKeys(ctx, &pb.GetKeysRequest{})
		}, showKeys)
	for _, step := range keySteps {
		cmd.AddCommand(step.command())
	}
	return cmd
}

func (step keyStep) command() *cobra.Command {
	cmd := &cobra.Command{Use: step.name + " DIR", Short: step.short, Long: step.short + ".\nDIR is the directory that `splay init` wrote.", Args: cobra.ExactArgs(1)}
	force := cmd.Flags().Bool("force", false, "go on without asking the cluster whether that is safe")
	return action(cmd, func(ctx context.Context, s *session) error {
		dir := s.args[0]
		cluster, err := auth.Load(dir)
		if err != nil {
			return InputError{err}
		}
		var hosts []string
		for _, address := range s.Controllers() {
			host, _, _ := net.SplitHostPort(address) // the client has checked it
			hosts = append(hosts, host)
		}
		next, err := step.take(cluster, hosts...)
		if err != nil {
			return wrong("%s: %w; its next step is `splay key %s`", dir, err, keySteps[cluster.Stage()].name)
		}
		addresses := slices.Clone(s.Controllers())
		if !*force {
			keys, err := s.GetKeys(ctx, &pb.GetKeysRequest{})
			if err != nil {
				return err
			}
			held := cluster.Held()
			if waits := awaited(keys, cluster.Stage(), held.Signs.String(), held.Other.String()); len(waits) > 0 {
				return fmt.Errorf("nothing was changed, because %s; see `splay key`, or give --force to leave them behind", strings.Join(waits, ", and "))
			}
			for _, holder := range keys.GetHolders() {
				addresses = append(addresses, holder.GetAddress())
			}
		}
		if cluster.NeedsDropNotice() {
			tellOfDrop(ctx, next, addresses)
		}
		if err := next.Save(dir); err != nil {
			return err
		}
		newest := next.Newest()
		return s.report(&pb.GetKeysResponse{Newest: newest.Fingerprint().String(), Generation: uint32(newest.Generation())},
			"Copy %s/%s to every controller and allocator; none needs a restart. %s", dir, auth.KeyFile, step.after)
	})
}

// tellOfDrop gives [auth.Cluster.DropNotice] to those of some controllers that can be reached.
func tellOfDrop(ctx context.Context, left *auth.Cluster, addresses []string) {
	const patience = 3 * time.Second
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var calls sync.WaitGroup
	for _, address := range addresses {
		calls.Go(func() { _, _ = (&tls.Dialer{Config: left.DropNotice()}).DialContext(ctx, "tcp", address) })
	}
	calls.Wait()
}

// awaited says what stands in the way of the step that follows a key file's stage.
func awaited(keys *pb.GetKeysResponse, stage auth.Stage, signs, other string) (waits []string) {
	for _, h := range keys.GetHolders() {
		if !h.GetHeard() {
			waits = append(waits, holderName(h)+" is silent")
		} else if h.GetSignsWith() != signs || h.GetAlsoAccepts() != other {
			waits = append(waits, holderName(h)+" has another key file")
		}
	}
	if n := keys.GetOldNodeCount(); stage == auth.InUse && n > 0 {
		waits = append(waits, fmt.Sprintf("the old key still serves %d of the nodes", n))
	}
	if n := keys.GetOldTokenCount(); stage == auth.InUse && n > 0 {
		waits = append(waits, fmt.Sprintf("it signed %d of the valid tokens", n))
	}
	return waits
}

func holderName(h *pb.KeyHolder) string {
	if h.GetAllocator() {
		return fmt.Sprint("allocator ", h.GetId())
	}
	return fmt.Sprint("controller ", h.GetId())
}

// furthest returns the holder of the newest key whose file has come furthest, and its stage.
func furthest(keys *pb.GetKeysResponse) (*pb.KeyHolder, auth.Stage) {
	for _, stage := range []auth.Stage{auth.Single, auth.InUse, auth.Added} {
		for _, h := range keys.GetHolders() {
			signs, alone := h.GetSignsWith() == keys.GetNewest(), h.GetAlsoAccepts() == ""
			if [...]bool{auth.Single: signs && alone, auth.InUse: signs && !alone, auth.Added: h.GetAlsoAccepts() == keys.GetNewest()}[stage] {
				return h, stage
			}
		}
	}
	return nil, auth.Single
}

func showKeys(out io.Writer, keys *pb.GetKeysResponse) {
	t := newTable(out, "HOLDER", "ADDRESS", "SIGNS WITH", "ALSO ACCEPTS")
	for _, h := range keys.GetHolders() {
		t.row(holderName(h), h.GetAddress(), cmp.Or(h.GetSignsWith(), when(h.GetHeard(), "(not upgraded)"), "(silent)"), h.GetAlsoAccepts())
	}
	t.Flush()
	ahead, stage := furthest(keys)
	if stage != auth.Added && keys.GetOldNodeCount() > 0 {
		const shown = 20
		names := keys.GetOldNodes()[:min(shown, len(keys.GetOldNodes()))]
		fmt.Fprintf(out, "\nNodes with an old key (%d): %s%s\n", keys.GetOldNodeCount(), Plain(strings.Join(names, " ")), when(keys.GetOldNodeCount() > shown, " and more"))
	}
	if stage != auth.Added && keys.GetOldTokenCount() > 0 {
		fmt.Fprintf(out, "\nTokens of an old key (%d):\n", keys.GetOldTokenCount())
		tokens(out, keys.GetOldTokens()...)
	}
	fmt.Fprintf(out, "\nThe newest key is %s. ", keys.GetNewest())
	switch waits := awaited(keys, stage, ahead.GetSignsWith(), ahead.GetAlsoAccepts()); {
	case stage == auth.Single && len(waits) == 0:
		fmt.Fprintln(out, "No other is accepted.")
	case stage == auth.Single:
		fmt.Fprintf(out, "Not all are known to hold it alone: %s.\n", strings.Join(waits, ", and "))
	case len(waits) == 0:
		fmt.Fprintf(out, "It is safe to run `splay key %s`.\n", keySteps[stage].name)
	default:
		fmt.Fprintf(out, "Wait before `splay key %s`: %s.\n", keySteps[stage].name, strings.Join(waits, ", and "))
	}
}
