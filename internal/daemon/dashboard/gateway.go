package dashboard

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	pb "splay/api/splayv1"
	"splay/client"
)

const (
	// patience outlasts an election, and the fall back to a stale answer.
	patience = 2500 * time.Millisecond
	// outputPatience outlasts a controller's wait for a silent node, whose answer names that node.
	outputPatience = 7 * time.Second
	// reportPatience is for the grid's report, which may cover a year.
	reportPatience  = 30 * time.Second
	maxRequestBytes = 4 << 10
)

// Gateway serves the page on loopback, and makes the page's calls with a client
// of the cluster. So the browser need not trust the cluster's CA, never holds the
// client's token, and is not tied to one controller.
type Gateway struct {
	// Link opens the page. It holds a key, which is good for the page's own calls
	// until the gateway closes.
	Link   string
	server *http.Server
	mux    *http.ServeMux
	key    string
}

// Open starts a Gateway on a port of 127.0.0.1, or on any free one if port is 0.
func Open(cluster pb.SplayClient, port int) (*Gateway, error) {
	listener, err := net.Listen("tcp", net.JoinHostPort("127.0.0.1", strconv.Itoa(port)))
	if err != nil {
		return nil, err
	}
	key := rand.Text()
	mux := http.NewServeMux()
	Mount(mux)
	for procedure, call := range map[string]relayed{
		pb.SplayWhoAmIProcedure:          relay(cluster.WhoAmI),
		pb.SplayGetSiteProcedure:         relay(judgedSite(cluster)),
		pb.SplayGetCoherenceProcedure:    relay(cluster.GetCoherence),
		pb.SplayListControllersProcedure: relay(cluster.ListControllers),
		pb.SplayListJobsProcedure:        relay(cluster.ListJobs),
		pb.SplayListEnergyProcedure:      relay(cluster.ListEnergy),
		pb.SplayGetJobProcedure:          relay(publicJob(cluster)),
		pb.SplayLockProcedure:            relay(cluster.Lock),
		pb.SplayStallProcedure:           relay(cluster.Stall),
		pb.SplayGetWiringProcedure:       relay(cluster.GetWiring),
		pb.SplayListNodesProcedure:       relay(cluster.ListNodes),
		pb.SplayGetNodeProcedure:         relay(cluster.GetNode),

		pb.SplayGetHistoryProcedure:        relay(cluster.GetHistory),
		pb.SplayListHistorySeriesProcedure: relay(cluster.ListHistorySeries),
		pb.SplayListEventsProcedure:        relay(cluster.ListEvents),
		pb.SplayListProjectsProcedure:      relay(cluster.ListProjects),
		pb.SplayGetUsageProcedure:          relay(cluster.GetUsage),
	} {
		mux.Handle("POST "+procedure, call.behind(key, patience))
	}
	mux.Handle("POST "+pb.SplayGetGridReportProcedure, relay(cluster.GetGridReport).behind(key, reportPatience))
	// The key is in the fragment, which a browser sends to nobody.
	g := &Gateway{Link: "http://" + listener.Addr().String() + "/#key=" + key, server: &http.Server{Handler: mux, ReadTimeout: 10 * time.Second}}
	g.mux = mux
	g.key = key
	go func() { _ = g.server.Serve(listener) }()
	return g, nil
}

// LetManage has the key also read jobs' output and ranks, and cancel jobs, as far as the client's token may.
// A link is often passed on, so it does none of that unless it is asked to.
func (g *Gateway) LetManage(cluster pb.SplayClient) {
	for procedure, call := range map[string]relayed{
		pb.SplayReadLogsProcedure:  relay(cluster.ReadLogs),
		pb.SplayListRanksProcedure: relay(cluster.ListRanks),
		pb.SplayCancelJobProcedure: relay(cluster.CancelJob),
	} {
		wait := patience
		if procedure == pb.SplayReadLogsProcedure {
			wait = outputPatience
		}
		g.mux.Handle("POST "+procedure, call.behind(g.key, wait))
	}
}

// HistoryLink is Link for the history of a range of time.
func (g *Gateway) HistoryLink(from, to time.Time) string {
	page := "#/history?from=" + from.UTC().Format(time.RFC3339) + "&to=" + to.UTC().Format(time.RFC3339)
	return strings.Replace(g.Link, "#", page+"#", 1)
}

// Close stops the gateway, which ends its key.
func (g *Gateway) Close() error { return g.server.Close() }

// publicJob is GetJob without what only the job's owner may see.
func publicJob(cluster pb.SplayClient) func(context.Context, *pb.GetJobRequest) (*pb.GetJobResponse, error) {
	return func(ctx context.Context, request *pb.GetJobRequest) (*pb.GetJobResponse, error) {
		response, err := cluster.GetJob(ctx, request)
		if spec := response.GetJob().GetSpec(); spec != nil {
			spec.Command, spec.Env, spec.Dir, spec.Labels = nil, nil, "", nil
		}
		return response, err
	}
}

// judgedSite is GetSite with this program's own verdict, which is the one that its `splay status` gives.
// The page is this program's too, and the controller that answers may be of an earlier release during an upgrade.
func judgedSite(cluster pb.SplayClient) func(context.Context, *pb.GetSiteRequest) (*pb.GetSiteResponse, error) {
	return func(ctx context.Context, request *pb.GetSiteRequest) (*pb.GetSiteResponse, error) {
		response, err := cluster.GetSite(ctx, request)
		if err == nil {
			response.Standing = response.Judge()
		}
		return response, err
	}
}

// relayed is a call of the API, in JSON.
type relayed func(ctx context.Context, request []byte) ([]byte, error)

func relay[Q, R proto.Message](call func(context.Context, Q) (R, error)) relayed {
	return func(ctx context.Context, body []byte) ([]byte, error) {
		var none Q
		request := none.ProtoReflect().New().Interface().(Q)
		if err := protojson.Unmarshal(body, request); err != nil {
			return nil, connect.NewError(connect.CodeInvalidArgument, err.Error())
		}
		response, err := call(ctx, request)
		if err != nil {
			return nil, err
		}
		return pb.JSON.Marshal(response)
	}
}

// behind serves the call to those who have the key.
func (call relayed) behind(key string, patience time.Duration) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		w.Header().Set("Cache-Control", "no-store")
		if subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), []byte("Bearer "+key)) != 1 {
			refuse(w, http.StatusUnauthorized, connect.CodeUnauthenticated, "this is not the key of the link that splay last printed")
			return
		}
		body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxRequestBytes))
		if err != nil {
			refuse(w, http.StatusBadRequest, connect.CodeInvalidArgument, err.Error())
			return
		}
		ctx, cancel := context.WithTimeout(r.Context(), patience)
		defer cancel()
		body, err = call(ctx, body)
		if err != nil {
			code, message := pb.Status(err)
			if failure, ok := errors.AsType[*client.Error](err); ok {
				code = failure.Code
			}
			refuse(w, http.StatusBadGateway, code, message)
			return
		}
		_, _ = w.Write(body)
	}
}

func refuse(w http.ResponseWriter, status int, code connect.Code, message string) {
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(map[string]string{"code": code.String(), "message": message})
}
