package modbus

import (
	"encoding/binary"
	"io"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"splay/internal/power/battery"
	"splay/internal/power/registers"
)

// served is a plant with no physics, whose every answer a test decides. Its holding and its input registers are the same.
type served struct {
	link registers.Link
	// abandoned has the end of the first connection whose last request was an order.
	abandoned chan error

	mu    sync.Mutex
	words map[int]uint16
	// writes counts the orders that it has received.
	writes int
	// answers says whether it answers a request with some function code.
	answers func(function byte) bool
	// exception, unless it is 0, is the code that is sent in place of no answer.
	exception byte
}

const writeFunction = 16

// Where serve puts the models that splay reads.
const (
	acModel      = 40002
	storageModel = acModel + 155
	controlModel = storageModel + 9
)

// serve starts a sound plant, with some more models after those that splay reads.
func serve(t *testing.T, otherModels int) *served {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	s := &served{link: registers.Link{Address: listener.Addr().String(), Map: ownRegisters}, answers: func(byte) bool { return true }}
	s.abandoned = make(chan error, 1)
	s.words = map[int]uint16{
		1: 4, 40000: 0x5375, 40001: 0x6e53, // units, and the marker
		acModel: 701, acModel + 1: 153, acModel + 3: 1, acModel + 4: 3, acModel + 5: 1, // on, running and connected
		storageModel: 713, storageModel + 1: 7, storageModel + 4: 50, storageModel + 5: 100,
		controlModel: 715, controlModel + 1: 7,
	}
	for i := range otherModels {
		s.words[controlModel+9+2*i] = uint16(64000 + i)
	}
	s.words[controlModel+9+2*otherModels] = endOfChain
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			go s.converse(conn)
		}
	}()
	return s
}

func (s *served) change(edit func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	edit()
}

func (s *served) written() (count int) {
	s.change(func() { count = s.writes })
	return count
}

func (s *served) converse(conn net.Conn) {
	defer conn.Close()
	ordered := false
	for {
		head := make([]byte, 7)
		if _, err := io.ReadFull(conn, head); err != nil {
			if ordered {
				select {
				case s.abandoned <- err:
				default:
				}
			}
			return
		}
		request := make([]byte, binary.BigEndian.Uint16(head[4:])-1)
		if _, err := io.ReadFull(conn, request); err != nil {
			return
		}
		ordered = request[0] == writeFunction
		if answer := s.answer(request); answer != nil {
			binary.BigEndian.PutUint16(head[4:], uint16(len(answer)+1))
			_, _ = conn.Write(slices.Concat(head, answer))
		}
	}
}

func (s *served) answer(request []byte) []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	function, address, count := request[0], int(binary.BigEndian.Uint16(request[1:])), int(binary.BigEndian.Uint16(request[3:]))
	if function == writeFunction {
		s.writes++
		for i := range count {
			s.words[address+i] = binary.BigEndian.Uint16(request[6+2*i:])
		}
	}
	switch answers := s.answers(function); {
	case !answers && s.exception != 0:
		return []byte{function | 0x80, s.exception}
	case !answers:
		return nil
	}
	if function == writeFunction {
		return request[:5]
	}
	s.words[controlModel+4]++ // its heartbeat
	answer := []byte{function, byte(2 * count)}
	for i := range count {
		answer = binary.BigEndian.AppendUint16(answer, s.words[address+i])
	}
	return answer
}

// believedDriver returns a driver that will write its next order.
func (s *served) believedDriver(t *testing.T) *Driver {
	t.Helper()
	d := drive(t, described, s.link)
	until(t, d, battery.Order{}, "a reading", believed)
	return d
}

func TestNoOrderGoesToAPlantThatIsNotBelieved(t *testing.T) {
	s := serve(t, 0)
	s.change(func() { s.words[storageModel+4] = 200 })
	until(t, drive(t, described, s.link), band, "the refusal", refusedFor("its charge reads 200"))
	if s.written() > 0 {
		t.Error("the plant got an order")
	}
}

func TestAPlantThatHasFallenSilentIsSentNoOrder(t *testing.T) {
	s := serve(t, 0)
	d := s.believedDriver(t)
	s.change(func() { s.answers = func(byte) bool { return false } })
	_, err := d.Exchange(t.Context(), time.Now(), band)
	if got := d.Outcome(1); err == nil || got.Answered || got.Unacknowledged || s.written() > 0 {
		t.Errorf("the plant got %d orders, and the outcome is %+v, %v", s.written(), got, err)
	}
}

func TestAnOrderWithNoAnswerIsInDoubtUntilThePlantAnswers(t *testing.T) {
	stallAtAnOrder(t, 0)
}

func TestABusyGatewaysExceptionIsNotThePlantsAnswer(t *testing.T) {
	for name, code := range map[string]byte{"acknowledge": 5, "busy": 6, "no path": 10, "no response": 11} {
		t.Run(name, func(t *testing.T) { stallAtAnOrder(t, code) })
	}
}

// stallAtAnOrder has a plant answer with some exception, or not at all, from an order on.
func stallAtAnOrder(t *testing.T, exception byte) {
	t.Helper()
	s := serve(t, 0)
	d := s.believedDriver(t)
	stalled := false
	s.change(func() {
		s.exception = exception
		s.answers = func(function byte) bool {
			stalled = stalled || function == writeFunction
			return !stalled
		}
	})
	until(t, d, band, "a write", func(Answer, error) bool { return s.written() > 0 })
	_, _ = d.Exchange(t.Context(), time.Now(), band)
	if got := d.Outcome(1); got.Answered || !got.Unacknowledged {
		t.Errorf("behind the stalled order, the outcome is %+v", got)
	}
	s.change(func() { s.answers = func(byte) bool { return true } })
	until(t, d, battery.Order{}, "a reading", believed)
	if got := d.Outcome(2); !got.Answered || got.Unacknowledged {
		t.Errorf("once the plant has answered, the outcome is %+v", got)
	}
}

func TestAnOrderThatLastsTooLongIsToldThoughThePlantIsNotBelieved(t *testing.T) {
	s := serve(t, 0)
	d := s.believedDriver(t)
	s.change(func() {
		s.answers = func(function byte) bool {
			if function == writeFunction {
				s.words[0] = 30_000
			}
			return true
		}
	})
	until(t, d, band, "the refusal", refusedFor("its order has 30 s left"))
	if got := d.Outcome(1); got.Reading != nil || got.Shown.High != 3.4e6 || got.Shown.Term < 30*time.Second {
		t.Errorf("the outcome is %+v", got)
	}
	s.change(func() { s.words[0] = 0 })
	until(t, d, band, "no more orders", refusedFor("so it gets none"))
}

func TestAMeterThatReadsZeroIsAMeter(t *testing.T) {
	got := until(t, drive(t, described, serve(t, 0).link), battery.Order{}, "a reading", believed)
	if got.Feed != 0 || got.Unmetered || got.Impaired {
		t.Errorf("got %+v", got)
	}
}

func TestAPlantThatSaysItMayNotFollowAnOrderIsImpaired(t *testing.T) {
	for name, c := range map[string]struct {
		address int
		state   uint16
	}{
		"off": {acModel + 3, 0}, "sleeping": {acModel + 4, 1}, "starting": {acModel + 4, 2}, "throttled": {acModel + 4, 4},
		"standby": {acModel + 4, 7}, "under local control": {controlModel + 2, 1},
	} {
		s := serve(t, 0)
		s.change(func() { s.words[c.address] = c.state })
		if got := until(t, drive(t, described, s.link), battery.Order{}, "a reading", believed); !got.Impaired {
			t.Errorf("%s: got %+v", name, got)
		}
	}
}

// The plant has time for seven requests in an exchange, and its chain takes eighteen.
func TestALongChainOfModelsIsWalkedOverSeveralExchanges(t *testing.T) {
	s := serve(t, 13)
	left := 7
	s.change(func() {
		s.answers = func(byte) bool {
			left--
			return left >= 0
		}
	})
	until(t, drive(t, described, s.link), battery.Order{}, "a reading", func(_ Answer, err error) bool {
		s.change(func() { left = 7 })
		return err == nil
	})
}

func TestModelsThatHaveMovedAreLookedForAgain(t *testing.T) {
	s := serve(t, 0)
	d := s.believedDriver(t)
	s.change(func() { s.words[storageModel] = 64999 })
	until(t, d, battery.Order{}, "the missing model", refusedFor("the plant has no SoC"))
}
