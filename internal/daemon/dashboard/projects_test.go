package dashboard_test

import (
	"testing"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
	"splay/internal/lab/apitest"
)

func TestTheProjectsPageShowsWhatIsGuaranteedAndBorrowed(t *testing.T) {
	t.Parallel()
	p := newTab(t)
	operator := apitest.Start(t).Client(auth.Founder)
	must(operator.SetProject(t.Context(), &pb.SetProjectRequest{Name: markup, Everyone: new(true), Gpus: new(uint32(1)), BorrowGpus: new(uint32(5))}))
	for range 2 {
		submit(t, operator, "ada", &pb.JobSpec{Project: markup, Gpus: 4, Preemptible: true})
	}
	p.onPhone()
	p.open(openGateway(t, operator).Link)
	p.press(`header a[href="#/projects"]`, enter)
	p.see("#projects-list", markup)
	p.await(`[...document.querySelectorAll("#projects-list td.number")].map((cell) => cell.textContent).join() === "1,4,3,4,5,1"`)
	p.fitsPhone()
}
