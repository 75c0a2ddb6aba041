//go:build nvml

package e2e

import "testing"

func TestTopShowsAJobsOwnStandInCards(t *testing.T) {
	s := newCardSite(t)
	s.startAgent()
	defer s.endJobs()
	s.run("submit --gpus 1 -- sleep 600")
	s.run("submit --gpus 2 -- sleep 600")
	s.shows("describe 2", "running")
	s.Cards[2].WantsW.Store(190)
	s.matches("top 2", `MEMORY *\n0 +\S+ +1 +7[01] W +\d+ W +0% +7.0 of 80 GiB *\n0 +\S+ +2 +19[01] W +\d+ W +97% +19.0 of 80 GiB *\n$`)
	s.addUser("bob", "")
	s.refuses("top 2"+as("bob"), "job 2")
}
