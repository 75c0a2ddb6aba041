package agentd

import (
	"bytes"
	"time"

	"splay/internal/base/mono"
	"splay/internal/daemon/datagram"
	"splay/internal/power/lease"
)

// A node that has had no answer for goneBackAfter tries the encoding of release 064e19d once in each goneBackEvery.
const (
	goneBackAfter = 5 * time.Second
	goneBackEvery = time.Second
)

// dialect chooses between the numbered encoding and that of release 064e19d. Every server reads the second, and answers
// in the first once the upgrade has ended. So a node writes as it was last answered, and begins with the second.
//
// That alone could leave it unheard for good in two ways, so a node that is not answered tries both:
//
//   - Its requests are too long for one packet, and the network drops fragments. It then sends each in parts as well.
//   - The site has been restored with release 064e19d. It finds that out with a request that fits a packet.
type dialect struct {
	numbered        bool
	answered, tried mono.Time
}

func (d *dialect) heard(now mono.Time, reply datagram.Header) {
	d.numbered, d.answered = !reply.Released, now
}

// doubts reports whether the servers may be of release 064e19d.
func (d *dialect) doubts(now mono.Time) bool {
	return !d.numbered || now.Sub(d.answered) >= goneBackAfter
}

// write encodes a message into packet, once or twice, and calls send after each.
func (d *dialect) write(now mono.Time, packet *bytes.Buffer, header datagram.Header, message any, send func()) {
	if !d.numbered || d.doubts(now) && now.Sub(d.tried) >= goneBackEvery {
		header.Released, d.tried = true, now
		datagram.Plain(packet, header, message)
		fits := datagram.Fits(packet.Bytes())
		if fits || !d.numbered {
			send()
		}
		if fits || now.Sub(d.answered) < lease.Term {
			return
		}
	}
	header.Released = false
	datagram.Plain(packet, header, message)
	send()
}
