package wiringfile

import (
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"splay/internal/cluster/state"
	"splay/internal/daemon/translate"
	"splay/internal/power/battery"
	"splay/internal/power/registers"
)

const withStore = `racks: []
store:
  address: battery.example:502
  units: 4
  power: 4MW
  energy: 20 kWh
  efficiency: 90%
  lag: 2ms
  registers:
    low: {address: 01000, type: int32, scale: 1000}
    high: {address: 0x3EA, type: int32, scale: 1e3}
    target: {address: 1004, type: uint16, scale: 0.01}
    term: {address: 1005, type: uint16}
    remaining: {address: 0, type: uint16, scale: 0.001, input: true}
    units: {address: 1, type: uint16, input: true}
    feed: {address: 2, type: float32, scale: -1000, input: true, low_word_first: true}
`

func TestAStoreReachesTheStateAsItIsWritten(t *testing.T) {
	file, err := parse([]byte(withStore))
	if err != nil {
		t.Fatal(err)
	}
	want := state.Wiring{
		Store: &battery.Description{Units: 4, Power: 4e6, Joules: 72e6, Efficiency: 0.9, Lag: 2 * time.Millisecond, ChargeError: 0.05},
		StoreLink: registers.Link{Address: "battery.example:502", Unit: 1, Map: registers.Map{
			{Point: "feed", Address: 2, Type: "float32", Scale: -1000, Input: true, LowWordFirst: true},
			{Point: "high", Address: 1002, Type: "int32", Scale: 1000},
			{Point: "low", Address: 1000, Type: "int32", Scale: 1000},
			{Point: "remaining", Type: "uint16", Scale: 0.001, Input: true},
			{Point: "target", Address: 1004, Type: "uint16", Scale: 0.01},
			{Point: "term", Address: 1005, Type: "uint16", Scale: 1},
			{Point: "units", Address: 1, Type: "uint16", Scale: 1, Input: true},
		}},
	}
	command := &state.Command{SetWiring: translate.Wiring(translate.WiringMessage(file.Wiring))}
	if command.Needs() != state.V5 {
		t.Errorf("a controller of format %d would be sent the store", command.Needs())
	}
	replicated := state.New(state.DefaultLeast)
	if result, _ := replicated.Apply(command); result.Refusal != nil {
		t.Fatal(result.Refusal)
	}
	stored, err := state.Decode(replicated.Encode())
	if err != nil {
		t.Fatal(err)
	}
	if diff := cmp.Diff(want, stored.Wiring()); diff != "" {
		t.Error(diff)
	}
}

func TestAStoreThatIsOnlyReadNeedsNoMap(t *testing.T) {
	file, err := parse([]byte("racks: []\nstore: {address: '[::1]:502', read_only: true, units: 1, power: 1MW, energy: 80MJ, efficiency: 0.85}"))
	if err != nil || !file.Store.ReadOnly || file.Store.Joules != 8e7 {
		t.Fatal(file, err)
	}
}

func TestAWrongStoreIsRefusedByItsField(t *testing.T) {
	for _, c := range []struct{ from, to, want string }{
		{"example:502", "example", "line 3: store: address"},
		{"battery.example", "tcp://battery.example", "not a host and a port"},
		{"  lag: 2ms\n", "", "lag: is missing"},
		{"2ms", "2", "line 8: store: lag"},
		{"20 kWh", "20 kW", `line 6: store: energy: "20 kW" is not energy`},
		{"20 kWh", "20000", "not energy"},
		{"20 kWh", "20 mWh", "not energy"},
		{"4MW", "4MWh", "not power"},
		{"90%", "90", "write 90% or 0.9"},
		{"units: 4", "units: 1", "at least 2 units"},
		{"units: 4", "units: 4\n  unit_id: 256", "from 0 to 255"},
		{"units: 4", "units: 4\n  read_only: true", "takes no order"},
		{"    term: {address: 1005, type: uint16}\n", "", "[term] are missing. SunSpec has no band"},
		{"1005", "1006", "must follow target at address 1005"},
		{"1005", "1004", "is a part of target"},
		{"1005", "401006", "line 13: store: registers: term: address"},
		{"1005, type: uint16", "1005, type: uint16, input: true", "cannot be written"},
		{"1005, type: uint16", "1005, type: u16", `term: type: "u16" is none of`},
		{"scale: 0.01", "scale: 0", "target: scale"},
		{"scale: 0.01", "scale: NaN", "target: scale"},
		{"scale: 0.01", "scale: -0.01", "only watts"},
		{"scale: 1000}", "scale: 1kW}", "is not a number"},
		{"scale: 0.01", "gain: 0.01", "no such field"},
		{"feed:", "grid:", `"grid" is none of`},
		{"address: 2,", "address: 65535,", "past the last"},
	} {
		_, err := parse([]byte(strings.Replace(withStore, c.from, c.to, 1)))
		if err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%q for %q: got %v, want %q", c.to, c.from, err, c.want)
		}
	}
}
