package guard_test

import (
	"testing"
	"time"
)

func TestASlowDeviceKeepsItsWatts(t *testing.T) {
	r := floored(hardware(2), lagging)
	r.order(1400, long, 2000, 600)
	r.run(100 * ms)
	r.cards[0].delay += 2 * time.Second
	r.order(1400, long, 600, 2000)
	r.run(2 * time.Second)
	r.expect(t, 1400, 2000, 600)
	if r.status.Bad != 1 {
		t.Fatalf("bad is %b", r.status.Bad)
	}
	r.run(200 * ms)
	r.expect(t, 1400, 600, 2000)
}

func TestAReadBackThatAgreesByChanceFreesNothing(t *testing.T) {
	r := floored(hardware(1), lagging)
	r.cards[0].delay += 2 * time.Second
	r.order(1400, long, 2000)
	r.run(30 * ms)
	r.order(0, long, 600)
	r.run(time.Second)
	r.expect(t, 1400, 600)
	r.run(1030 * ms)
	r.expect(t, 1400, 2000)
	r.run(200 * ms)
	r.expect(t, 0, 600)
}

func TestAWriteThatWentByUnseenIsForgottenInTheNextCycle(t *testing.T) {
	r := floored(hardware(1), lagging)
	r.order(1400, long, 2000)
	r.order(0, long, 600)
	r.run(500 * ms)
	r.order(1400, long, 2000)
	r.run(500 * ms)
	r.order(0, long, 600)
	r.run(51 * ms)
	r.expect(t, 0, 600)
}
