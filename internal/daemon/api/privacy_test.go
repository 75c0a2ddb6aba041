package api_test

import (
	"fmt"
	"strings"
	"testing"

	"connectrpc.com/connect/v2"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
	"splay/internal/lab/apitest"
)

// tellsOfRivals makes every call that changes nothing, about each of some jobs and their nodes, and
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
		if !strings.Contains(fmt.Sprint(method.Options()), "NO_SIDE_EFFECTS") && name != "UpdateJob" {
			continue
		}
		bodies := []string{"{}"}
		for _, field := range []string{"id", "job"} {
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
