package plan

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"splay/internal/lab/scenario"
)

func TestAnEqualCapFitsNoMoreThanIsPlanned(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 1))
	for range 16 {
		knee := 0.6 + 0.35*random.Float64()
		jobs := fmt.Sprintf(`"speed_curve": [[0, 0], [%g, %g], [1, 1]]`, knee, 0.9+0.07*random.Float64())
		s := siteOf(t, 4, jobs)
		s.Site.CapW = float64(300_000 + random.IntN(2e6))
		q := &Question{Slowdown: 0.05, Sample: 16, Workers: 1}
		st, err := newStudy(t.Context(), q, s)
		if err != nil {
			t.Fatal(err)
		}
		equal := task{study: st, account: newPool(q).open(Equal), kind: Equal}
		found, err := equal.search(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		larger, err := equal.tryAll(t.Context(), []int{found.Accelerators/4 + 1})
		if err != nil {
			t.Fatal(err)
		}
		if speed, _ := st.speed(larger[0]); speed >= 0.95 || found.Speed < 0.95 {
			t.Errorf("%s: %d run at %v, and a node more at %v", jobs, found.Accelerators, found.Speed, speed)
		}
	}
}

func TestOnlyFixedLimitsTakeTheirBestRival(t *testing.T) {
	t.Parallel()
	usual, light, heavy := siteOf(t, 2, `"duty": 0.7`), siteOf(t, 2, `"compute_w": 1000`), siteOf(t, 2, `"duty": 0.9`)
	light.Name = "light"
	usual.Site.CapW, light.Site.CapW, heavy.Site.CapW = 2e4, 2e4, 2e4
	p := answer(t, &Question{Cases: []*scenario.Scenario{usual}, Rivals: []*scenario.Scenario{light, heavy}})
	if equal := p.Option(Equal); equal.Outcomes[0].Case != "light" || p.Option(Tuned).Outcomes[0].Case != "light" || equal.Most <= p.Option(Splay).Most {
		t.Errorf("an equal cap fits %+v, and splay %d", equal, p.Option(Splay).Most)
	}
}
