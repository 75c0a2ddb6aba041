package api_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "splay/api/splayv1"
	"splay/client"
	"splay/internal/base/auth"
	"splay/internal/base/site"
	"splay/internal/lab/apitest"
)

// tellsOfRivals makes every call in the schema, with each of its switches, about each of some jobs and their nodes, and
// scrapes the metrics. It returns the names of those whose answer has a name that begins with "rival-".
func tellsOfRivals(t *testing.T, s *apitest.Site, claims auth.Claims, jobs ...uint64) map[string]bool {
	t.Helper()
	told, token := map[string]bool{}, s.Cluster.Sign(claims)
	ask := func(name, path, body string) {
		if _, answer := fetch(t, s, s.Leader(), token, path, body); strings.Contains(answer, "rival-") {
			told[name] = true
		}
	}
	ask("metrics", "/metrics", "")
	methods := pb.File_splay_v1_splay_proto.Services().Get(0).Methods()
	for i := range methods.Len() {
		method := methods.Get(i)
		name := string(method.Name())
		bodies := []string{"{}"}
		for fields, j := method.Input().Fields(), 0; j < fields.Len(); j++ {
			if field := fields.Get(j); field.Kind() == protoreflect.BoolKind {
				bodies = append(bodies, fmt.Sprintf(`{%q: true}`, field.Name()))
			}
		}
		for _, field := range []string{"id", "job", "from_id"} {
			for _, id := range jobs {
				if method.Input().Fields().ByTextName(field) != nil {
					bodies = append(bodies, fmt.Sprintf(`{%q: %d%s}`, field, id, map[string]string{"WaitJob": `, "timeout_s": 0.01`, "UpdateJob": `, "priority": 0`}[name]))
				}
			}
		}
		for node := 0; node < 4 && name == "GetNode"; node++ {
			bodies = append(bodies, fmt.Sprintf(`{"node": "node-%d"}`, node))
		}
		for _, body := range bodies {
			ask(name, "/splay.v1.Splay/"+name, body)
		}
	}
	return told
}

func TestAPrivateSiteTellsAUserNothingOfOtherProjects(t *testing.T) {
	s := start(t)
	s.KeepHistory()
	ctx, admin := t.Context(), s.Client(auth.Founder)
	ada, rival := s.Client(memberOf("ada", "llm")), s.Client(auth.NewClaims(auth.User, "rival-user"))
	must(admin.SetProject(ctx, &pb.SetProjectRequest{Name: "llm", AddUsers: []string{"bob"}}))
	must(admin.SetProject(ctx, &pb.SetProjectRequest{Name: "rival-project", AddUsers: []string{"rival-user"}, Gpus: new(uint32(12))}))
	must(admin.SetDefaultProject(ctx, &pb.SetDefaultProjectRequest{User: "rival-user", Project: "rival-project"}))
	must(admin.SetQuota(ctx, &pb.SetQuotaRequest{User: "rival-user", Gpus: new(uint32(64))}))
	running, queued := submit(t, rival, &pb.JobSpec{Name: "rival-job", Gpus: 4}), submit(t, rival, &pb.JobSpec{Name: "rival-job", Gpus: 12})
	teammates := submit(t, s.Client(auth.NewClaims(auth.User, "bob")), &pb.JobSpec{Gpus: 1, Project: "llm"})
	placed(t, admin, running)
	placed(t, admin, teammates)

	eventually(t, "the site is open, as after an upgrade", func() bool {
		told := tellsOfRivals(t, s, memberOf("ada", "llm"), running, queued)
		for name := range strings.FieldsSeq("metrics ListJobs GetJob WaitJob UpdateJob ReadLogs ListEvents GetUsage ListEnergy ListQuotas ListProjects GetNode") {
			if !told[name] {
				return false
			}
		}
		return true
	})
	must(admin.SetPrivacy(ctx, &pb.SetPrivacyRequest{Private: true}))
	if !must(ada.ListProjects(ctx, &pb.ListProjectsRequest{Consistency: strict})).GetPrivate() {
		t.Fatal("the site is not private")
	}
	watcher := auth.NewClaims(auth.Viewer, "watcher")
	if told := tellsOfRivals(t, s, watcher, running); !told["ListJobs"] || !told["metrics"] {
		t.Errorf("a viewer of the whole site is told by %v alone", told)
	}
	watcher.Projects = []string{"llm"}
	for _, claims := range []auth.Claims{memberOf("ada", "llm"), memberOf("bob"), memberOf("nobody"), watcher, auth.NewClaims(auth.Facility, "bms")} {
		if told := tellsOfRivals(t, s, claims, running, queued); len(told) > 0 {
			t.Errorf("%s is told by %v", claims.Name, told)
		}
	}

	refused(t, errOf(ada.GetJob(ctx, &pb.GetJobRequest{Id: running})), connect.CodePermissionDenied, "nor in one of your projects")
	refused(t, errOf(ada.HoldJobs(ctx, &pb.HoldJobsRequest{FromId: queued})), connect.CodePermissionDenied, "none of those jobs")
	if jobs := must(ada.ListJobs(ctx, &pb.ListJobsRequest{PageSize: 1})).GetJobs(); len(jobs) != 1 || jobs[0].GetId() != teammates {
		t.Errorf("she sees the jobs %v", jobs)
	}
	if found := must(ada.ListEvents(ctx, &pb.ListEventsRequest{Job: teammates})).GetEvents(); len(found) < 2 {
		t.Errorf("of her project's job she sees the events %v", found)
	}
	used := must(ada.GetUsage(ctx, &pb.GetUsageRequest{}))
	if len(used.GetRows()) != 1 || used.GetRows()[0].GetUser() != "bob" || used.GetSiteTotal().GetGpuHours() <= used.GetTotal().GetGpuHours() {
		t.Errorf("she sees the usage %v", used)
	}
}

// privateSite has the project llm of bob, and rival-project of rival-user. ada is in both.
func privateSite(t *testing.T) (s *apitest.Site, admin, rival *client.Client) {
	s = start(t)
	admin = s.Client(auth.Founder)
	must(admin.SetPrivacy(t.Context(), &pb.SetPrivacyRequest{Private: true}))
	must(admin.SetProject(t.Context(), &pb.SetProjectRequest{Name: "llm", AddUsers: []string{"bob", "ada"}}))
	must(admin.SetProject(t.Context(), &pb.SetProjectRequest{Name: "rival-project", AddUsers: []string{"rival-user", "ada"}}))
	return s, admin, s.Client(memberOf("rival-user"))
}

func TestNoNodeTellsAStrangerWhoseJobsItRunsOrFails(t *testing.T) {
	s, admin, rival := privateSite(t)
	enrolment := spare(1)
	enrolment.Mode = pb.NodeMode_NODE_MODE_ADOPT
	enrolled := must(admin.Enrol(t.Context(), enrolment))
	work := &pb.Work{Gang: "kubernetes/rival-project/rival-gang", Name: "rival-pod", User: "rival-user", Project: "rival-project", GpuMask: 1, Members: 1, Total: 1}
	must(s.Client(auth.NodeClaims(site.NodeID(enrolled.GetNode()))).Adopt(t.Context(), &pb.AdoptRequest{Work: []*pb.Work{work}}))
	id := submit(t, rival, &pb.JobSpec{Name: "rival-job", Project: "rival-project", Gpus: 2, Nodes: 2})
	job := placed(t, admin, id)

	// The first node is set aside for everybody, and the second for one user. That lasts only for a time, so it is done afresh.
	failScripts := func() {
		for _, place := range job.GetPlacement() {
			failure := &pb.GetTaskRequest{Job: id, Attempt: 1, Running: true, Unfit: "its epilog failed: /home/rival-user is missing"}
			must(s.Client(auth.NodeClaims(site.NodeID(place.GetNode()))).GetTask(t.Context(), failure))
		}
	}
	reasonsFor := func(c *client.Client) string {
		return fmt.Sprint(must(c.ListNodes(t.Context(), &pb.ListNodesRequest{Consistency: strict})).GetNodes())
	}
	for _, claims := range []auth.Claims{memberOf("bob"), auth.NewClaims(auth.Facility, "bms")} {
		eventually(t, "the nodes stay aside while a stranger asks", func() bool {
			failScripts()
			if told := tellsOfRivals(t, s, claims, id); len(told) > 0 {
				t.Fatalf("%s is told by %v", claims.Name, told)
			}
			return strings.Count(reasonsFor(admin), "/home/rival-user") == 2 && strings.Contains(reasonsFor(rival), "for user rival-user alone: its epilog")
		})
	}
	told := tellsOfRivals(t, s, auth.NewClaims(auth.Viewer, "watcher"), id)
	if !told["GetRoom"] || !told["ListEvents"] {
		t.Errorf("a viewer of the whole site is told by %v alone", told)
	}
}

func TestATeammateIsToldNothingOfAUsersOtherProjects(t *testing.T) {
	s, admin, _ := privateSite(t)
	ctx, ada, bob := t.Context(), s.Client(memberOf("ada")), s.Client(memberOf("bob"))
	must(admin.SetQuota(ctx, &pb.SetQuotaRequest{User: "ada", Gpus: new(uint32(7))}))
	placed(t, admin, submit(t, ada, &pb.JobSpec{Project: "rival-project", Gpus: 4}))
	var ids []uint64
	for _, project := range []string{"rival-project", "llm", "rival-project", "llm", "rival-project"} {
		ids = append(ids, submit(t, ada, &pb.JobSpec{Project: project, Gpus: 4}))
	}
	reason := func(c *client.Client) string {
		return must(c.GetJob(ctx, &pb.GetJobRequest{Id: ids[1]})).GetJob().GetReason()
	}
	eventually(t, "she is told her quota", func() bool { return strings.Contains(reason(ada), "holds 4 of the 7") })
	listed := must(bob.ListJobs(ctx, &pb.ListJobsRequest{})).GetJobs()[0].GetReason()
	if told := reason(bob) + listed; strings.ContainsAny(told, "0123456789") {
		t.Errorf("he is told %q", told)
	}

	// A job of an array moves into his project after the event of its submission.
	first := must(ada.Submit(ctx, &pb.SubmitRequest{Spec: &pb.JobSpec{Project: "rival-project", Gpus: 4}, Array: []uint32{0, 1, 2}})).GetId()
	must(ada.UpdateJob(ctx, &pb.UpdateJobRequest{Id: first + 1, Project: new("llm")}))
	must(ada.CancelJobs(ctx, &pb.CancelJobsRequest{User: "ada", States: []pb.JobState{queued}}))
	want := []uint64{ids[1], ids[3], first + 1}
	for _, kind := range []string{"job.submitted", "job.cancelled"} {
		var got []uint64
		for _, e := range must(bob.ListEvents(ctx, &pb.ListEventsRequest{Consistency: strict, Kinds: []string{kind}, OldestFirst: true})).GetEvents() {
			got = append(got, e.GetJob(), max(e.GetJob(), e.GetLastJob()))
		}
		if got = slices.Compact(got); !slices.Equal(got, want) {
			t.Errorf("his events of the kind %s are about the jobs %v, want %v", kind, got, want)
		}
	}
	if found := must(bob.ListEvents(ctx, &pb.ListEventsRequest{Job: first})).GetEvents(); len(found) > 0 {
		t.Errorf("of a hidden job he is told %v", found)
	}
	if told := tellsOfRivals(t, s, memberOf("bob"), append(ids, first+1)...); len(told) > 0 {
		t.Errorf("he is told by %v", told)
	}
}
