package nvml

import (
	"fmt"

	"splay/internal/base/site"
)

// Recovery is what the driver says that a card needs before it is used again. The driver
// keeps it until that has been done, so it outlasts any process of splay's.
type Recovery uint32

// Healthy is the recovery of a card that needs none.
const Healthy Recovery = 0

// recoveries are the values of nvmlDeviceGpuRecoveryAction_t, in order.
var recoveries = [...]string{
	"no action", "a reset", "a reboot", "a drain of its peer-to-peer traffic", "a drain and a reset",
	"a recovery of its IMEX domain", "a reset of its bus", "a reboot of the system",
}

func (r Recovery) String() string {
	if int(r) < len(recoveries) {
		return recoveries[r]
	}
	return fmt.Sprintf("recovery action %d", uint32(r))
}

// Xid is an error that the driver has reported of a card.
type Xid struct {
	Accelerator int
	Code        uint64
}

// Fatal reports whether the card needs a reset, whatever its [Recovery] says. The other
// codes are mostly the fault of a job, such as a bad address, and end with it.
func (x Xid) Fatal() bool {
	switch x.Code {
	case 48, 64, 95, 140: // memory errors that were not corrected or contained
		return true
	case 62, 74, 79, 119, 120: // a halted or silent controller, a failed NVLink, off the bus
		return true
	case 110, 143, 158: // a security fault, a failure to start, a fatal timeout
		return true
	}
	return false
}

// MayBeFatal reports whether only the card's [Recovery] tells if it needs a reset. Blackwell's
// NVLink errors, 144 to 150, each have a harmless form too, and 154 says that the recovery has changed.
func (x Xid) MayBeFatal() bool { return x.Code >= 144 && x.Code <= 150 || x.Code == 154 }

// Condition is the state of a card at one time.
type Condition struct {
	// Recovery is Healthy if the driver does not say.
	Recovery Recovery
	// Told is false if the driver does not say, as an old one cannot.
	Told bool
	// Millijoules is its count of energy, which a reset starts again, or 0.
	Millijoules int64
	// Limit is the one that is set, or 0. Only [Survey.Conditions] reads it.
	Limit site.Watts
}

// Examine returns a card's condition. It blocks for as long as the card does.
func Examine(node Node, accelerator int) Condition {
	recovery, err := node.Recovery(accelerator)
	return Condition{Recovery: recovery, Told: err == nil, Millijoules: node.Millijoules(accelerator)}
}

// Conditions examines every card of the survey that answers.
func (s *Survey) Conditions(node Node) []Condition {
	conditions, _ := each(node.Count(), func(accelerator int) (Condition, error) { // a bad card is found out by its other calls
		if err := s.Errors[accelerator]; err != nil {
			return Condition{}, err
		}
		condition := Examine(node, accelerator)
		if limit, err := node.Limit(accelerator); err == nil {
			condition.Limit = limit
		}
		return condition, nil
	})
	return conditions
}
