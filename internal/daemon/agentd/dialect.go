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
// in the first once the upgrade has ended. So a node writes as it was last answered.
//
// That release knows nothing of parts. The invariant is that a node sends a datagram which is too long for one packet
// only if its latest answer was in that release's encoding, and that it is heard all the same by a server of either release:
//
//   - A node that has had no answer, or none for long, tries that encoding, since the site may run that release or have been
//     restored with it. If the request is too long it goes in parts, and a [datagram.RequestBody.Probe] goes beside it.
//   - A node that was answered in that encoding, and then goes unanswered, sends its long requests in parts as well.
//     The network may be dropping their fragments.
type dialect struct {
	// released says that the latest answer was in the encoding of release 064e19d, and numbered that it was not.
	released, numbered bool
	answered, tried    mono.Time
}

func (d *dialect) heard(now mono.Time, reply datagram.Header) {
	d.released, d.numbered, d.answered = reply.Released, !reply.Released, now
}

// doubts reports whether the servers may be of release 064e19d.
func (d *dialect) doubts(now mono.Time) bool {
	return !d.numbered || now.Sub(d.answered) >= goneBackAfter
}

// write encodes a request into packet, once or twice, and calls send after each.
func (d *dialect) write(now mono.Time, packet *bytes.Buffer, header datagram.Header, body *datagram.RequestBody, send func()) {
	if !d.numbered || d.doubts(now) && now.Sub(d.tried) >= goneBackEvery {
		header.Released, d.tried = true, now
		datagram.Plain(packet, header, body)
		fits := datagram.Fits(packet.Bytes())
		if !fits && !d.released {
			datagram.Plain(packet, header, body.AsProbe())
		}
		send()
		if fits || d.released && now.Sub(d.answered) < lease.Term {
			return
		}
	}
	header.Released = false
	datagram.Plain(packet, header, body)
	send()
}
