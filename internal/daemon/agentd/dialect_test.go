package agentd

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"splay/internal/base/mono"
	"splay/internal/daemon/datagram"
	"splay/internal/power/wire"
)

func encodingOf(t *testing.T, plain []byte) string {
	header, _ := datagram.Peek(plain)
	if !header.Released {
		return "numbered"
	}
	var body datagram.RequestBody
	keys := datagram.Keys{datagram.NewKey([32]byte{})}
	keys[0].Seal(plain, func(packet []byte) {
		_, err := new(datagram.Opener).Open(keys, packet, &body)
		if err != nil {
			t.Error(err)
		}
	})
	if body.Probe {
		return "a probe"
	}
	return "released"
}

func TestANodeFindsAnEncodingInWhichItIsHeard(t *testing.T) {
	const short, long = 1, 1000
	var d dialect
	now := mono.Time(time.Hour)
	expect := func(when string, jobs int, want string) {
		t.Helper()
		var packet bytes.Buffer
		var sent []string
		d.write(now, &packet, datagram.Header{}, &datagram.RequestBody{Request: &wire.Request{Meters: make([]wire.Meter, jobs)}}, func() {
			sent = append(sent, encodingOf(t, packet.Bytes()))
		})
		if got := strings.Join(sent, " and "); got != want {
			t.Errorf("%s, a request of %d jobs is sent as %s, and not as %s", when, jobs, got, want)
		}
	}
	expect("at first", short, "released")
	expect("at first", long, "a probe and numbered")
	d.heard(now, datagram.Header{Released: true})
	expect("during the upgrade", long, "released")
	now = now.Add(time.Second)
	expect("when its fragments are dropped", long, "released and numbered")
	d.heard(now, datagram.Header{})
	expect("after the upgrade", short, "numbered")
	now = now.Add(time.Minute)
	expect("in an outage", long, "a probe and numbered")
	expect("just after that", long, "numbered")
	now = now.Add(time.Second)
	expect("in case the site has gone back", short, "released")
	expect("just after that", short, "numbered")
}
