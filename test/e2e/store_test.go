package e2e

import (
	"encoding/csv"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"splay/internal/lab/record"
)

// storedSite is sealed for its giant, whose swing of 36 kW would otherwise be filled with ballast.
const storedSite = `"site": {"cap_w": 48000, "nodes": 4, "accelerators_per_node": 8, "surge": {"ratio": 1.25, "seconds": 10},
		"swing_w": 12000, "grid": [{"window_s": 5, "swing_w": 12000}], "limits_from_s": 10,
		"store": {"units": 4, "power_w": 48000, "energy_j": 2880000, "lag_ms": 2, "stops_at_once": true}},
	"jobs": [{"name": "giant", "count": 1, "accelerators": 24, "period_s": 2, "duty": 0.6}]`

// column returns one of power.csv's, which has ten rows a second.
func (sh shell) column(name string) (values []float64) {
	text := must(os.ReadFile(filepath.Join(sh.dir, "run", "power.csv")))
	rows := must(csv.NewReader(strings.NewReader(string(text))).ReadAll())
	for _, row := range rows[1:] {
		values = append(values, must(strconv.ParseFloat(row[slices.Index(rows[0], name)], 64)))
	}
	return values
}

func TestAStoreBehindModbusOutlastsItsLeaderAndRestsWhenItIsCutOff(t *testing.T) {
	sh := newShell(t)
	sh.write("s.json", `{"duration_s": 40, "settle_s": 15, `+storedSite+`,
		"events": [{"at_s": 20, "do": "kill", "target": "leader"}, {"at_s": 33, "do": "mute_store"}]}`)
	output, _ := sh.try("bench s.json --out run")
	t.Log(output)
	var summary record.Summary
	if err := json.Unmarshal(must(os.ReadFile(filepath.Join(sh.dir, "run", "summary.json"))), &summary); err != nil {
		t.Fatal(err)
	}
	for _, promise := range summary.Promises {
		for _, breach := range promise.Breaches {
			// A crowded machine lets a lease lapse for a moment. A driver that held up the leader would cost seconds once the store is silent.
			var lapsedS float64
			_, err := fmt.Sscanf(breach, "nodes without a lease and no fault to explain it for %f s", &lapsedS)
			if err != nil || lapsedS > 1 {
				t.Errorf("%s: %s", promise.Name, breach)
			}
		}
	}
	giving := sh.column("store_w")
	works := func(watts float64) bool { return math.Abs(watts) > 5000 }
	if !slices.ContainsFunc(giving[150:200], works) {
		t.Errorf("the store did not work under the first leader: %v", giving[150:200])
	}
	if !slices.ContainsFunc(giving[250:330], works) {
		t.Errorf("the store did not work after the first leader's order had lapsed: %v", giving[250:330])
	}
	if slices.ContainsFunc(giving[370:], func(watts float64) bool { return watts != 0 }) {
		t.Errorf("the store went on working with no order: %v", giving[370:])
	}
}

func TestUpShowsItsStoreAndSaysWhenThatIsNotCountedOn(t *testing.T) {
	sh := newShell(t)
	sh.write("s.json", `{"duration_s": 60, "settle_s": 15, `+storedSite+`}`)
	up := sh.start(fmt.Sprint("up --scenario s.json --port ", freePort(t)))
	sh.eventually("it is up", func() bool { return strings.Contains(up.output(), "Ctrl-C") })
	sh.shows("status", "counted on to take")
	sh.shows("status", "4 of 4 units work")
	sh.shows("history store/charge --since 1m", " 800 Wh")
	sh.shows("report --since 1m", "the site's draw is that of the store's meter on the feed")

	// The operator's file has the plant's address, and a register that no band fits. Every other exchange only reads, and succeeds.
	address := regexp.MustCompile(`127\.0\.0\.1:\d+`).FindString(sh.run("wiring -o json"))
	narrow := "racks: []\nstore:\n  address: " + address + "\n  units: 4\n  power: 48kW\n  energy: 800Wh\n  efficiency: 90%\n  lag: 2ms\n  stops_at_once: true\n  registers:"
	for i, point := range []string{"low", "high", "target", "term", "remaining", "charge", "power", "feed", "units", "heartbeat"} {
		narrow += fmt.Sprintf("\n    %s: {address: %d, type: float32}", point, 2*i)
	}
	sh.write("wiring.yaml", strings.Replace(narrow, "{address: 0, type: float32}", "{address: 1, type: int16, scale: 0.001}", 1))
	sh.try("wiring apply wiring.yaml")
	sh.shows("status", "does not fit the register")
	for range 10 {
		if status := sh.run("status"); strings.Contains(status, "it does not answer") {
			t.Fatalf("the plant answers every read, and the status is\n%s", status)
		}
	}

	// It then has a wrong scale for the charge.
	wiring := "racks: []\nstore:\n  address: " + address + `
  read_only: true
  units: 4
  power: 48kW
  energy: 800Wh
  efficiency: 90%
  registers:
    charge: {address: 10, type: float32, scale: 100}
    power: {address: 12, type: float32}
    heartbeat: {address: 18, type: float32}`
	sh.write("wiring.yaml", wiring)
	sh.try("wiring apply wiring.yaml") // It may give up waiting for the nodes' ceilings.
	sh.shows("status", "not counted on; its charge reads")
	sh.write("wiring.yaml", strings.Replace(wiring, "scale: 100", "scale: 1", 1))
	sh.try("wiring apply wiring.yaml")
	sh.shows("status", "only read: it smooths by itself")
	sh.shows("status", "the draw and the swing are before the store")
	sh.shows("events", "the store")
}
