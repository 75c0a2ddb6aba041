// Package apitest gives tests three API servers on loopback, behind which the
// product's own controllers and agents run on the simulator, in real time. So a
// busy machine slows a test, and never costs it a lease or a leader.
package apitest

import (
	"context"
	"crypto/tls"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	pb "splay/api/splayv1"
	"splay/client"
	"splay/internal/base/auth"
	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/cluster/controller"
	"splay/internal/cluster/state"
	"splay/internal/daemon/api"
	"splay/internal/daemon/archive"
	"splay/internal/daemon/history"
	"splay/internal/lab/scenario"
	"splay/internal/lab/sim"
)

// The site has nodes node-0 to node-3, of 8 accelerators each, on two feeders.
// Jobs 1 to 4 belong to "default", and run for ever on 4 accelerators each.
// A job submitted later runs until it is stopped, unless it is named Short.
const description = `{
	"duration_s": 3600,
	"site": {"cap_w": 64000, "nodes": 4, "accelerators_per_node": 8, "feeders": 2},
	"jobs": [
		{"name": "twin", "count": 4, "accelerators": 4, "period_s": 2, "duty": 0.7},
		{"name": "short", "count": 1, "accelerators": 1, "work_s": 0.2, "submit_s": 3599}
	]
}`

// warmUp is long enough for the first jobs' rhythms to be known.
const warmUp = 30 * time.Second

// Site is a running cluster.
type Site struct {
	Cluster *auth.Cluster
	// Dir holds the cluster's credentials, and the founder's client.ProfileFile.
	Dir string
	// Servers, Archives and Addresses are those of controllers 1 to 3.
	Servers   []*api.Server
	Archives  []*archive.Store
	Addresses []string
	// Short is the name of a job of one accelerator that soon ends by itself.
	Short string

	t     testing.TB
	mu    sync.Mutex
	world *sim.World
	first func(mono.Time, *controller.Controller)
	// delays are by controller, as time.Durations.
	delays sync.Map
}

// Start returns a site that has settled, and stops it when the test ends.
func Start(t testing.TB) *Site {
	t.Helper()
	return StartScenario(t, description, 1)
}

// StartScenario is Start for another site of three controllers, simulated by so many
// goroutines. A site too large to keep up with real time falls behind it.
func StartScenario(t testing.TB, description string, workers int) *Site {
	t.Helper()
	return start(t, description, sim.Options{Workers: workers})
}

// StartUnupgraded is Start for a site that is still in format 2.
func StartUnupgraded(t testing.TB) *Site {
	t.Helper()
	return start(t, description, sim.Options{Workers: 1, Behind: state.Newest - state.V2})
}

func start(t testing.TB, description string, options sim.Options) *Site {
	t.Helper()
	s := &Site{t: t, Dir: t.TempDir()}
	parsed, err := scenario.Parse([]byte(description))
	s.check(err)
	options.AsidePatience = 200 * time.Millisecond
	s.world, err = sim.New(parsed, options)
	s.check(err)
	s.Short = s.world.Jobs[len(s.world.Jobs)-1].Name
	s.Cluster, err = auth.Create(s.Dir)
	s.check(err)
	s.world.RunUntil(warmUp)

	// The world outlasts the servers, whose last calls need it.
	ctx, stop := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { s.run(ctx) })
	t.Cleanup(func() { stop(); running.Wait() })
	for _, id := range s.world.Members() {
		s.serve(id)
	}
	operator := s.Client(auth.Founder)
	for i, address := range s.Addresses {
		_, err := operator.AddController(t.Context(), &pb.AddControllerRequest{Id: uint32(i + 1), Address: address})
		s.check(err)
	}
	profile := client.Profile{Controllers: s.Addresses, CAFile: auth.CAFile, TokenFile: auth.TokenFile}
	s.check(profile.Write(filepath.Join(s.Dir, client.ProfileFile)))
	time.Sleep(100 * time.Millisecond) // for every server to see the addresses
	return s
}

func (s *Site) check(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *Site) run(ctx context.Context) {
	const step, stride = 2 * time.Millisecond, 10 * time.Millisecond
	ticker := time.NewTicker(step)
	defer ticker.Stop()
	for began := time.Now(); ctx.Err() == nil; <-ticker.C {
		s.With(func(w *sim.World) { w.RunUntil(w.Now() + min(max(step, warmUp+time.Since(began)-w.Now()), stride)) })
	}
}

func (s *Site) serve(id site.ControllerID) {
	identity, err := s.Cluster.Controller(id)
	s.check(err)
	store := archive.New(archive.Config{Path: filepath.Join(s.t.TempDir(), "history.db"), Streams: history.Streams()})
	handler := api.New(api.Config{Archive: store, ID: id, Identity: identity, Backend: backend{s, id}})
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if delay, slow := s.delays.Load(id); slow {
			time.Sleep(delay.(time.Duration))
		}
		handler.ServeHTTP(w, r)
	}))
	server.EnableHTTP2, server.TLS = true, identity.APIServer()
	server.StartTLS()
	s.t.Cleanup(func() { server.CloseClientConnections(); server.Close() })
	s.Archives = append(s.Archives, store)
	s.Servers, s.Addresses = append(s.Servers, handler), append(s.Addresses, server.Listener.Addr().String())
}

// KeepHistory has the controllers record and serve the history from now on.
func (s *Site) KeepHistory() {
	var keeping sync.WaitGroup
	for _, server := range s.Servers {
		keeping.Go(func() { server.KeepHistory(s.t.Context()) })
	}
	s.t.Cleanup(keeping.Wait)
}

// With calls use while the world is at rest.
func (s *Site) With(use func(*sim.World)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	use(s.world)
}

// BeforeEachLook has a server call first whenever it turns to its controller, to tell that what the simulator cannot.
func (s *Site) BeforeEachLook(first func(mono.Time, *controller.Controller)) {
	s.With(func(*sim.World) { s.first = first })
}

// Delay has each call on a controller wait, as for its turn among many readers.
func (s *Site) Delay(id site.ControllerID, delay time.Duration) { s.delays.Store(id, delay) }

// Leader returns the latest leader.
func (s *Site) Leader() (id site.ControllerID) {
	s.With(func(w *sim.World) { id = w.Leader() })
	return id
}

// Follower returns a controller other than the Leader.
func (s *Site) Follower() site.ControllerID { return s.Leader()%3 + 1 }

// Cut parts a process from every other, though not from clients, in place of any
// earlier cut. [sim.Client] is the way to cut nothing.
func (s *Site) Cut(process sim.Process) {
	s.With(func(w *sim.World) {
		w.Link = func(from, to sim.Process, _ *rand.Rand) sim.Fate {
			return sim.Fate{Drop: from != sim.Client && to != sim.Client && (from == process || to == process)}
		}
	})
}

// Client returns a client of the given controllers, or of all, with a token that makes the claims.
func (s *Site) Client(claims auth.Claims, of ...site.ControllerID) *client.Client {
	config := client.Config{CA: s.Cluster.CA(), Token: s.Cluster.Sign(claims), Controllers: s.Addresses}
	if len(of) > 0 {
		config.Controllers, config.Timeout = nil, 3*time.Second
	}
	for _, id := range of {
		config.Controllers = append(config.Controllers, s.Addresses[id-1])
	}
	c, err := client.New(config)
	s.check(err)
	s.t.Cleanup(c.Close)
	return c
}

// TLS returns what a plain HTTP client needs to reach the servers.
func (s *Site) TLS() *tls.Config {
	ca, err := os.ReadFile(filepath.Join(s.Dir, auth.CAFile))
	s.check(err)
	config, err := auth.Client(ca)
	s.check(err)
	return config
}

type backend struct {
	site *Site
	id   site.ControllerID
}

// Do waits however long it takes, so the controller must not be killed or paused.
func (b backend) Do(_ context.Context, step func(mono.Time, *controller.Controller)) error {
	done := make(chan struct{})
	b.site.With(func(w *sim.World) {
		sim.Call(w, b.id, time.Second, func(c *controller.Controller, now mono.Time, _ func(struct{})) {
			if b.site.first != nil {
				b.site.first(now, c)
			}
			step(now, c)
			close(done)
		}, func(struct{}, bool) {})
	})
	<-done
	return nil
}
