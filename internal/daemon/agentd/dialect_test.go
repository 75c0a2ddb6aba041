package agentd

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"splay/internal/base/mono"
	"splay/internal/daemon/datagram"
)

func TestANodeFindsAnEncodingInWhichItIsHeard(t *testing.T) {
	const short, long = 100, 5000
	var d dialect
	now := mono.Time(time.Hour)
	expect := func(when string, size int, want string) {
		t.Helper()
		var packet bytes.Buffer
		var sent []string
		d.write(now, &packet, datagram.Header{}, &datagram.RequestBody{Version: strings.Repeat("x", size)}, func() {
			header, _ := datagram.Peek(packet.Bytes())
			sent = append(sent, map[bool]string{true: "released", false: "numbered"}[header.Released])
		})
		if got := strings.Join(sent, " and "); got != want {
			t.Errorf("%s, %d bytes are sent as %s, and not as %s", when, size, got, want)
		}
	}
	expect("at first", short, "released")
	expect("at first", long, "released and numbered")
	d.heard(now, datagram.Header{Released: true})
	expect("during the upgrade", long, "released")
	now = now.Add(time.Second)
	expect("when its fragments are dropped", long, "released and numbered")
	d.heard(now, datagram.Header{})
	expect("after the upgrade", short, "numbered")
	now = now.Add(time.Minute)
	expect("in an outage", long, "numbered")
	now = now.Add(time.Second)
	expect("in case the site has gone back", short, "released")
	expect("just after that", short, "numbered")
}
