package consensus

import (
	"fmt"

	"github.com/fxamacker/cbor/v2"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"splay/internal/base/site"
)

// Message is what one node sends another. It never changes once sent, so a
// simulator may deliver the pointer itself, any number of times.
type Message struct {
	From, To site.ControllerID
	// Address is the only one to which the driver may send it, if the sender knows one. Stray says
	// that the cluster's controller To is not there. Neither is encoded.
	Address string
	Stray   bool
	// Origin is the address that the sender gives as its own. The receiver's driver sets it.
	Origin string

	envelope envelope
	raft     *raftpb.Message
}

// envelope is all that a message holds besides Raft's own part.
type envelope struct {
	Cluster ClusterID `cbor:"1,keyasint"`
	Boot    uint64    `cbor:"2,keyasint"`
	// Pass must be the last Issue that the receiver sent: see [peer].
	Pass  uint64 `cbor:"3,keyasint"`
	Issue uint64 `cbor:"4,keyasint"` // 0 in a stray message
	// Settled and Fit say how the sender is: see [Node.Settle] and [Node.fit].
	Settled uint64 `cbor:"5,keyasint"`
	Fit     bool   `cbor:"6,keyasint"`
	// Version is the sender's [Config.Version].
	Version uint8 `cbor:"12,keyasint,omitempty"`

	Question *question `cbor:"7,keyasint,omitempty"`
	Answer   *answer   `cbor:"8,keyasint,omitempty"`
	Forward  *forward  `cbor:"9,keyasint,omitempty"`
	Change   *change   `cbor:"10,keyasint,omitempty"`
	// Members and Leaps go with a snapshot.
	Members *Membership `cbor:"11,keyasint,omitempty"`
	Leaps   []Leap      `cbor:"18,keyasint,omitempty"`
	// Carried is as in [Node.carriedIn].
	Carried uint64 `cbor:"15,keyasint,omitempty"`
	// CarriedTo goes with an answer, and is as in [Node.carriedTo].
	CarriedTo map[site.ControllerID]string `cbor:"16,keyasint,omitempty"`
	// Wants is as in [Node.wants].
	Wants uint64 `cbor:"14,keyasint,omitempty"`
	// Diverged is as in [Status.Diverged].
	Diverged bool `cbor:"17,keyasint,omitempty"`
	// Tidings go with a question, or alone: see [Node.takeTidings].
	Tidings *Membership `cbor:"13,keyasint,omitempty"`
}

// forward carries a follower's proposals to the leader.
type forward struct {
	Serial   uint64   `cbor:"1,keyasint"`
	Commands [][]byte `cbor:"2,keyasint"`
}

// header is the first part of an encoded message. Raft's protobuf is the rest.
type header struct {
	_        struct{} `cbor:",toarray"`
	From, To site.ControllerID
	Envelope envelope
}

// Bulky reports whether m carries a snapshot, and may be hundreds of megabytes.
func (m *Message) Bulky() bool { return m.raft.GetType() == raftpb.MsgSnap }

// MarshalBinary encodes m for the network.
func (m *Message) MarshalBinary() ([]byte, error) {
	data, err := cbor.Marshal(header{From: m.From, To: m.To, Envelope: m.envelope})
	if err != nil || m.raft == nil {
		return data, err
	}
	return proto.MarshalOptions{}.MarshalAppend(data, m.raft)
}

// UnmarshalBinary decodes what MarshalBinary made. It keeps no part of data.
func (m *Message) UnmarshalBinary(data []byte) error {
	var h header
	rest, err := cbor.UnmarshalFirst(data, &h)
	*m = Message{From: h.From, To: h.To, envelope: h.Envelope}
	if err == nil && len(rest) > 0 {
		m.raft = new(raftpb.Message)
		err = proto.Unmarshal(rest, m.raft)
	}
	if err != nil {
		return fmt.Errorf("decoding a Raft message: %w", err)
	}
	return nil
}
